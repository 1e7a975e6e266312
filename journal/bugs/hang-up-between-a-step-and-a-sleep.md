# A hang-up between a step in the date and a sleep was placed too late (W2d, W2e)

**How it showed.** An independent review of [W2c's mend](browser-date-step.md) ran 240 simulated calls with up to 25 steps or sleeps after a hang-up, and two before. Every account agreed.
But in 2, over 100 frames of sound from after the browser had left were confirmed as lost to it.

**Found by** an independent review.

**Cause.** The peer heard nothing between the two leaps of the page's clock, so it has no bound for the time of the hang-up. It knows by how much the two together moved that clock, and not which of them was the sleep.

**Fix.** A tally says how far the clock leapt before the hang-up and after it, so the sender has an earliest moment as well as a latest. They agree for two sleeps, and for two steps.
If it captured over 20 frames between them, it says that it is unsure. The receiver then gives no verdict on those, neither end confirms that direction, and the store lists them as `unheard`.

**Test.** `TestAHangUpBetweenAStepInTheDateAndASleepIsOwedNothingLater` has lost its mark, unchanged. `TestAHangUpThatCannotBePlacedConfirmsNoFrameInDoubt` and `TestAHangUpBetweenTwoLeapsOfOneKindIsPlaced` fail without the fix.
The 240 calls were run again. None has a wrong count, and 2 have a direction unconfirmed.

**Cost.** Three more numbers in the tallies of a party whose clock has leapt.

**What failed.** Placing a time no later than any later leap mended a hang-up between two steps, but neither of these two calls: what is captured during the sleep is still counted.
A relay's time in the tally was considered and not built. In the first case the page hears no relay between its two leaps, so the count would still be wrong.

**Still open (W2e).** Such a ledger is unconfirmed though both ends lived. `TestLedgersSettleThoughAHangUpLiesBetweenAStepInTheDateAndASleep` is marked.
The two parties alone cannot do better: had the page slept first and its date stepped afterwards, both clocks would have shown the same, and the hang-up would be later by the whole sleep.
A relay's time could settle those calls in which the page did hear one between the leaps. No count is wrong without it, and with it a confirmed count would rest on the word of a relay, which may be stolen, so it is not used.
The same doubt arises at the start of a ledger, [if a clock leaps before the two have a path](ledgers-of-parties-that-never-met.md). If they never find one, that account is not confirmed (`TestPartiesThatNeverMeetSettleThoughADateStepsWhileTheyWait`).
That was tried with a coordinator's clock as the judge of the leap. The marked test then passed, but coordinators that took 5 s off their clocks had 196 lost frames confirmed of 450. It was not kept: an unconfirmed ledger is the lesser harm.
If they do find a path, the ledger is right or [says that it is unplaced](ledgers-that-start-late.md). No fix is left to try.

**Later.** What was still open here was mended, or became a stated limit, with [the one settling function](../settling.md).
