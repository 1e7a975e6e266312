# A resize was taken for a loss of most disks (OP13)

**Found by** an independent test of the operator's procedures.

**How it showed.** After the manual's change from three to five, `events.lost` came, calls were `partial` for good, and leaves were `unknown`.

**Cause.** The steps keep one disk and run `accept-loss`, just as after a real loss. A gap closes only if most disks had the old history.

**Options.** A `resize` command would take the operator's word, and leave the released steps as wrong as they were. A new size alone proves nothing, since one may shrink a cluster after losing three of five.

**Fix.** A coordinator notes, as it stops, that the others had become too few to commit without it, that it had caught up with both logs, and that none answers any more.
If it next starts within six hours at another size, its disk stands for all of the old history. A roster that began from nothing now waits for every disk, or 10 s, before it tells of a gap.

**Test.** `TestAChangeOfSizeIsTakenForALossOnlyIfItMayBeOne`.

**Cost.** Each coordinator asks after its peers four more times a second. The note is wrong if the others were only cut off from it, or were started again without it, and then lost.
