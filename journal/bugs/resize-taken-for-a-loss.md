# A resize was taken for a loss of most disks (OP13, RO2, RO3)

**Found by** an independent test of the operator's procedures.

**How it showed.** After the manual's change from three to five, `events.lost` came, calls were `partial` for good, and leaves were `unknown`.

**Cause.** The steps keep one disk and run `accept-loss`, just as after a real loss. A gap closes only if most disks had the old history.

**Fix.** A coordinator notes, as it stops, that the others had become too few to commit without it, that it had caught up with both logs, and that none answers any more.
`reports resize` takes only such a folder, and its disk then stands for all of the old history. A roster that began from nothing now waits for every disk, or 10 s, before it tells of a gap.

**What failed.** To keep the released steps, we first believed the note alone, if the size changed within six hours. An independent test of that fix ran the cluster on after the stop and lost those disks, and events were lost with no `events.lost` (RO2).
The kept disk is the same in both cases, so only the operator can say. The same test found that a notice which was still owed vanished if the kept disk started last (RO3). It is now handed in with the events.

**Test.** `TestAChangeOfSizeIsTakenForALossOnlyIfItMayBeOne` and `TestANoticeOfLossThatWasOwedOutlastsAChangeOfSize`.

**Cost.** A new command. The old steps still work, and still tell of a gap.
