# A recording took in the next visit, or never ended (PG1, ME12, CL2, CM1, CM3, LX1, LX2, YX1, YX2, KF1, PF3)

**Found** by independent tests of the examples on screen, and of media.

**How it showed.** Everybody left, and the next visit in that call, 20 s later, went into the same file. With a crashed party or a second recorder, `--idle` never came.

**Cause.** The recorder knew only the call's name, waited ten minutes alone, and took any entry of the roster for company.

**Fix.** `recorder/visit.go` takes in a stay only if it dialled while somebody of the visit was there, and ends once all have hung up. Going by when it dialled lets a latecomer be heard first after a cut.
Ending at the first empty moment would have lost a visit whenever a patient who waits alone reloads, or a clinic's link breaks. So the first has 15 s to come back, and the second a minute.

**What failed (RE1, RE2).** At first a party that went after a silence was taken to have crashed. An independent test cut the recorder off over a hang-up: it recorded the next patient, or never took in one who had come meanwhile.
The attendance now says who hung up, and when.

**What failed again (CL2).** In an outage of media, each of two parties dialled again in turn, and the recorder stopped with "everybody has left". An independent test found it.
It took no account of a stay that was listed but unmet, and the SDK did not tell of one in a leaver's slot. Both are mended (`TestAStayThatCannotBeMetIsToldOfThoughItHasALeaversSlot`).

**Cost.** A recording no longer spans a break in which everybody hangs up. A next visit that begins with the same person within those times is taken for the same one, unless tokens say otherwise.

**The rest: one party stays on, or soon dials again.** Who comes and goes is then just as in a handover or a reload, so no rule on that can be right for both. The backend already says when a visit began, in the claim `since`, which every badge carries.
The recording now ends when a stay comes whose visit began after one of this one's people had gone. At first all but one had to have, and the recorder's own claim was not used; an independent test found both (CM1). Ending on any later `since` was rejected: `token --since 10m` gives each token a slightly different one, and a recording that ends too soon cannot be made again.
A backend that puts the present time in every token's `since`, against the manual, ends a recording at a reload.

`since` is in whole seconds, so a token that was made in the second of the hang-up passed for one of the same visit (CM3, from the same test). It is now taken to be up to a second later.

**The default: no `since`.** A nurse stays, a patient leaves, and a new person comes. To record on mixes two patients, and to stop loses a doctor who has come for the first. Neither can be undone, but two files can be joined.
So the recorder now goes on in another file, unless the newcomer's token names this visit. The same goes for a later `since` though nobody has left, and for a booked time that the last visit overran.
The cost: a handover without `since` gives two files and exit 1, where `d32179ec` gave one. Pictures begin again with a key frame.

**What failed (LX1, LX2).** An independent test of that fix found that a later `since` was ignored under a party's old name, and that a recorder which began while the last visit overran took that visit for its own. Both now give another file.
The overrun is recorded rather than skipped, since a backend that works out `since` afresh for each token would otherwise get nothing. Such a backend now gets a new file at each redial.

**What failed (YX1, YX2).** Another independent test found that one reload or late dial made a visit that overran pass for the recorder's own, and that a recorder which began with both visits in the call put them in one file, with exit 0.
Being of the last visit was judged for each stay, by when it dialled. It is now judged for the claim: one bearer that had its place before the recorder's `since` settles it for all. A file that has such a person names them, and the recorder exits with 1.
The cost: a doctor who stays on with the last visit's token gives exit 1.

**The rest of YX1, and KF1.** If all of the last visit dialled after the next was due, it still passed for the recorder's own. And a third independent test had a clinic run late, so that the next patient was due before the recorder began: one file had both visits, with exit 0.
The cause of both was that a claim counted only if somebody's coming or going bore it out. Claims that are over two minutes apart are now of two visits, whatever happened. Nearer ones are judged as before, since `token --since` takes a duration, which a person guesses.
Nothing goes unrecorded by this: the recorder goes on in another file, names the people, and exits with 1. Only after an earlier visit has ended does a claim well after its own stop it, or it would wait in the room and take the next patient.
The cost: a visit whose tokens disagree by over two minutes on when it began gives exit 1, and may give two files. If the recorder's is the later, it waits for `--idle` after they leave. Visits that are due under two minutes apart can still pass for one.

A test of that fix gave two visits' patients one party name, and got exit 0 (PF3). Only a party's first and last claims were kept. Its earliest and newest now are.

**Still open (YX2).** Today's tokens do not show who belongs to both visits. A doctor and Ann have the last visit's claim, Bob has the recorder's, and all three are in the call. Either the doctor stays on for Bob while Ann lingers, or Ann is a nurse who stays on while the doctor lingers.
The tokens differ only in names and roles, which are free text, and the packets can be the same. Any file that has Bob's visit whole in the one case has the last patient in the other. A file for each claim keeps Ann from Bob, but puts the doctor's half of Bob's visit in Ann's file.
So it keeps them all, names those with the earlier claim, and exits with 1. A claim for one who stays on could tell them apart, or a call for each visit. `TestNoFileHasThePatientsOfTwoVisitsThatOverlap` shows it, and is expected to fail.

**What is left, by choice.** With no `since`, a party that comes back under the same name may have reloaded with a fresh token, or be the next patient. One that comes before anybody has left is as an interpreter would be.
A new file for every new token, or at every arrival, would keep those apart, but would split most recordings.

**Tests.** `TestARecordingEndsWithItsVisit`, `TestTokensSayWhereOneVisitEndsAndTheNextBegins`, `TestSomebodyWhoMayBeOfTheNextVisitIsRecordedInAnotherFile`, `TestAVisitThatRunsOverIsKeptApartFromTheRecordersOwn`, `TestAHandoverThatNoTokenVouchesForIsInTwoFiles`, and those in `internal/recorder/overrun_test.go`.

**Since replaced.** These rules still mixed visits, and [are gone](../recording-visits.md), with most of their tests.
