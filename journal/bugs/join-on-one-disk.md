# A join or leave that one coordinator heard was lost with its disk (K10b)

**How it showed.** Only one coordinator heard a party, and its disk was lost before its turn to send the webhook, which is up to 8 s later. The webhook never came.

**Found** during the fixes or their review.

**Cause.** The others copied an event only once the receiver had failed it. And nothing told of a stay afresh, though its party had outlived the disk.

**Fix.** A coordinator gives every event to the others as it saves it, and answers the party once a majority have it, within the same 250 ms as before. It does not wait while the last giving failed.
For one that was alone, the party carries the news. Its Hellos go on to the others, as they did. And a report that comes with a stub, which only a party that had a place holds, now tells of its leave,
and of its join too if the desk does not know the stay. Events are dated by the coordinators' common date, since the first copy to arrive is the one that is kept.

**Test.** `TestAJoinThatOneCoordinatorHeardOutlastsTheSuddenLossOfItsDisk` has lost its mark, and is changed: it now waits as the party's answer does before the disk goes, and it waits for the webhook where it slept a second.
As it was, it cut the disk off in the instant of hearing, which is the case below. `TestAStayIsToldOfThoughTheOnlyCoordinatorThatHeardItLostItsDisk` has the report tell. Each fails with its part of the fix taken out.
`TestNoCrashedStayIsForgottenThroughKillsCutsAndNewDisks` wants every join, with three and five real processes whose disks are wiped without warning.

**Cost.** With `--webhook`, a party's first answer takes a round trip between coordinators longer, up to 250 ms in all, and so may a report's if its last Hello has not come. Every event goes to every coordinator: about 400 kB a second
on each link for a whole fleet, by calculation. A report that waited in an outbox may repeat `party.left`. The request between coordinators changed.

**Review.** An independent review found that a stub told of any stay that its holder named. So a party that was removed, or whose token had expired, could go on making `party.joined` webhooks by filing reports.
A later review compared the test of a disk's sudden loss with its first form: on its false clock, the wait for the copy and the delivery must fit in the same 1 s.
A stub's mark now has a part for its own stay, 14 characters more, and tells of no other: `TestAStubTellsOfNoStayButItsOwn` failed before.
The changed test is as strict for a party that is answered, and its old case is kept. By reading, a report that is offered again after it was sealed repeats its join, under the same id.

A second found no way to make a stub tell of another stay. But a report told no join if the store knew its stay, and the two travel apart: a coordinator that regains a majority stores the stay at once, and sends the join seconds later.
If its disk went between, a party that lived had a leave with no join. The store is no longer asked, so some joins come twice: `TestAReportTellsOfItsJoinThoughTheStoreKnewOfTheStay` failed before.

A third found that the changed test gave the webhook a minute, where it had had a second. It has that second again, on a false clock, so that a busy machine cannot fail it.

**Still open.** A join is lost if its party crashes, and the only coordinator that heard it loses its disk before it reaches the receiver or another coordinator.
`TestAJoinThatACoordinatorHeardAloneOutlastsTheLossOfItsDisk` is the old test's case, and is marked. Nothing that survives has heard of that party, so the only fix is to admit nobody without a second coordinator, and calls must be set up by one alone.
No other witness helps. A client that lives already tells, by its Hellos and its report. One that crashes may never come back, and a party that waits alone has no peer. A relay knows a seat and no name,
and may be lost with the same site; to wait for it, or for the receiver, is again to need a second machine. What is left has heard the same as if that coordinator had been idle, and so cannot send the event without inventing one.
The 250 ms leave the same hole when the others are slower than that.
