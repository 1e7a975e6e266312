# Reports waited beside a full disk after a crash (WI2, and the rest of DI4)

**Found by** an independent test of the mend of GA1.

**How it showed.** All three were killed, the leader last, and its disk was full when they started. No report was acknowledged until there was room. `d32179ec` did not wait.

**The cause.** Only the full disk had the longest log, and after a crash nobody could show that its last entry was never committed.

**The fix.** The others [copy the end of that log](../sick-disks.md#copying-the-end-of-the-sick-disks-log) at their gates. That page has the cost, and the wait that must stay.

**Tests.** `TestTwoSoundNodesCopyTheLongestLogFromAFullDiskAfterACrash`, `TestReportsThatOnlyAFullDiskHasAreCopiedFromIt`, `TestCopyingTheLongestLogAtTheGateLosesNothing`.
