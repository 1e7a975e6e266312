# Frames from after a party had left were confirmed as lost to it (A5b, A5c, E5b)

**How it showed.** Every hang-up had 0.6 s of the peer's later frames confirmed as lost, and a freeze of a second just after it had 2 s. A page that slept within 0.4 s of Leave had all of its sleep counted so.
Two parties that met only by their notes confirmed 1,034 lost frames for 500 captured, if a note had waited 10 s.

**Found** during the fixes or their review.

**Cause.** An account ended when its ends happened to close it, and so later by every freeze, outage and wait. [Earlier fixes](reconciled.md) took back those that they could see, if they were over a second.

**Fix.** It ends at one moment, which does not depend on who runs when: the first hang-up. A tally states that moment. From 400 ms after it, its writer gives no verdict on a frame that was captured later.
The sender counts what it had captured by then, and what the verdicts reach beyond. The rules for freezes, and the second of tolerance, are gone.
The sender can place that moment whenever it hears of it. Its history of captures covers the whole call, where it had a minute. It keeps the bounds on the peer's clock from before either clock leapt, and a tally also says how long ago that moment was, which needs no such bound.
And a note says how old it is: its writer and the coordinator each add the time for which they held it. No deadline rests on that.
All of this is in the endpoint, so it is the same in the Go SDK, browsers, phones and the gateway.

**Test.** The three first cases have lost their marks, unchanged: `TestNoFrameIsLostToAPartyThatFrozeForASecondAsItHungUp`, `TestNoFrameIsLostToAPageThatSleptAsItLeft` and `TestPartiesThatNeverMeetCountNothingForTheTimeThatANoteTook`.
New, and failing without the fix: `TestAHangUpOnACleanLinkLosesNoSound`, `TestAnAccountEndsWhereItsReceiverHungUp` (40 calls with random freezes, sleeps, outages and steps of the date at either end),
`TestAnAccountIsExactThoughItsSenderWasAwayThroughoutTheHangUp`, `TestAnAccountEndsAtTheHangUpOfAPageWhoseDateSteppedUnheard` and `TestPartiesThatNeverMeetCountNothingForTheTimeThatANoteWaitedWithItsWriter`. `TestAHistoryNeverCountsTooFewAndSeldomManyMore` holds the history to an hour of an uneven camera.
The random test was also run once with 1,500 seeds. Earlier such runs had found that a note's age included a step of its writer's date, and that two leaps at the sender lost the moment. Both are mended.
With seed 55985, the audit's play `hangups` had no wrong count in 146 calls. `TestAHangUpBetweenTwoStepsInTheDateIsOwedNothingFromAfterTheSecond` is a case that an independent review found in the old code.

**Cost.** Formats: a tally's `at` is the time of hanging up, it has `ago` and a flag more, and its counts are filled in before they are final. A note has `age_ms`. A sender that heard of the hang-up leaves `until_ms` out,
and the store takes two ends to have left together within 400 ms, where it took a second. Each frame that is written costs a look at 128 samples, which was not measured.

**Review.** An independent review found two faults, and mended them. A coordinator that overstated a note's age took lost frames out of a confirmed ledger, so the age now counts only for what the bounds on the clock leave open
(`TestACoordinatorThatAgesANoteTakesNoLostFrameOutOfALedger`). Now [no confirmed ledger rests on it](ledgers-of-parties-that-never-met.md) (W2g). A step in a coordinator's date does no such harm, since its desk then starts again.
And a party that hung up as it woke from five minutes' sleep took its peer for long gone, and gave it 400 ms to answer (`TestAPartyThatHangsUpAsItWakesWaitsForItsPeer`).
It also ran 300 calls of three with rejoins, staggered hang-ups, sleeps, steps and outages. Three showed faults in its own mends, which are mended too: frames counted from after the sender's sleep (`TestASenderThatSleepsAsItsPeerHangsUpOwesNothingFromAfterItWoke`), and a needless doubt (`TestAHangUpIsPlacedThoughTheSendersDateSteppedBeforeItAndTheReceiversAfter`). Hang-ups at seven moments around a change of slots were all exact.
A peer that lies about its hang-up can only shorten its own ledger, which it always could.

**What remains.** The moment is known only as well as the clocks are: to one way's least delay, or to the time that a note spent crossing the network. It errs late.
A page whose clock leaps both before and after its hang-up, all unheard, [may not be placed at all](hang-up-between-a-step-and-a-sleep.md) (W2e).
A party still plays for 400 ms after `Hangup`, so what it passes over in that time is lost, and so is the rest of a peer that hangs up within it.
