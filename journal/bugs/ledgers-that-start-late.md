# After a leap, a confirmed ledger could start seconds late (W2e, W2j)

**How it showed.** In independent reviews. A page's clock leaps before it has met its peer, and the sender has seen no note of the receiver's until then.
Both ends confirmed a ledger that left out lost frames, up to 507 of each kind. That befell about 20 of 400 random calls, in which leaps and late paths were common.

**Found by** an independent review.

**Cause.** The sender knew only the latest that the receiver could have come, and gave that as the start. It was the time of the receiver's last leap, however long that had been there before.

**Fix.** The sender works out an earliest start too: each of the receiver's leaps may have been a sleep, and each of its own a step. With 75 frames or fewer between the two, the ledger starts at the earliest.
With more it is `unplaced`. It keeps its counts, neither end confirms it, and the store has it as `waiting`. So is one whose receiver had to ask for a sleep or a leap, and never had an answer.
A relay's, peer's or coordinator's clock that was read on both sides of a leap may rule out the earlier start, and the two then ask and answer again. It cannot move the latest.

**Test.** `TestALedgerHasTheFramesFromBeforeAStepThatNoNotePreceded` has lost its mark, unchanged. `TestNoLedgerIsConfirmedWhoseStartALeapHasHidden` has a sleep or a step at either end, with a rejoin or none.
`TestAnUnplacedLedgerSettlesNothing` is for the store. Two literals in `TestLedgersAreSettledFromBothReports` have gained the new field.
In the same 400 calls, which were not kept as a test, no confirmed ledger starts late, and 10 are unplaced. A rejoin's was judged from when it was let in.

**Cost.** Those calls never reconcile. Formats: the question has three more times, the answer a byte more, as has the tally of a party that has leapt, and a report's ledger has `unplaced`.

**What failed.** Heeding no other clock left 36 of the 400 unplaced, and failed 4 seeds of `TestALedgerStartsWhereTheSecondDialledThoughTheyMeetLate`.
Heeding none, but answering each newcomer's note with a sealed time, passed that test, mended W2j and left 15 unplaced. It costs every call more notes.
And with nobody lying, a call whose second party dials while a page sleeps then never reconciles, since no note can pass in that time (`TestACallReconcilesWhoseSecondPartyDialledWhileAPageSlept`). That is the worse bug, so it was not kept.

**Still open (W2j).** A false clock can have the later start confirmed, as it always was before: 252 frames are left out in `TestCoordinatorsThatCallASleepAStepCannotMakeALedgerStartLate`, which is marked.
Both ends then see just what they would in an honest call that began later, so they must confirm both calls or neither.

**Tested.** An independent review ran real calls with no leap, and found two faults. A stay that came back after another device had used its name was never asked where its ledger starts, so 6 of 6 calls stayed `unplaced`. And where the sender began to capture late, 4 of 4 agreed ledgers left out the 2 to 9 frames that followed the receiver's dial. Leaps were tried only in virtual time, as sleeps in about 160 random calls: no confirmed count was wrong, and every unplaced one that was looked into had that first cause.

**Later.** What was still open here was mended, or became a stated limit, with [the one settling function](../settling.md).
