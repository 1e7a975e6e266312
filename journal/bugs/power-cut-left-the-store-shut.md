# The store stayed shut after a test's power cut (T6)

**How it showed.** Once in CI, under the race detector, `TestReportsSurviveAPowerCutOnEveryNode` ended with "the disks of coordinators [0 2] are failed, empty or old".

**Found by** the independent review of `a965b38`.

**Cause.** The test, and not a torn write. It copied the three disks in turn while the nodes ran, so the first copy was older than what the others had heard from it: a disk that has been rolled back.
Node 2 was copied last, so it cannot look old. But on a busy machine two nodes form the cluster before the third has passed the gate, and until that one has caught up its disk is empty, and rightly counts as bad.
Two bad disks shut the store, as promised. With node 2 kept at the gate and 0.6 s after the first copy, the old test's steps gave that very message in 2 of 2 runs.
We have no record of node 2 in the run that failed, so this is by elimination. It did not show by itself in 26 runs that were starved of CPU.

**Fix.** The test's nodes share one file system, which is copied in one instant. The load, the seed and the checks are as before.
`TestTheSoundNodesCarryOnAfterAPowerCutThatCorruptsOneDisk` had the same flaw. It is changed likewise, and first waits until all three have joined, since it needs two sound disks.
`TestAPowerCutLosesReportsWithoutFsync` uses the same cut, and still loses reports.

**Test.** `TestATornWriteDoesNotMakeASoundDiskCountAsBad` opens a busy node's disk as a power cut would leave it, with 0 to 99% of the unsynced blocks kept. In over 2,300 cuts none failed to open,
looked old, or lacked reports that its log had dropped. `TestAPowerCutBeforeOneNodeHasJoinedLosesNothing` is the case above with a true cut, and the store opens. Both pass without any change to the store.

**Cost.** None.

**Review.** An independent review read the old tests beside the new. The load, seed, share of blocks kept and checks are the same. The old cut let later disks sync for longer, so the new one spares no more, and the control without fsync uses it too.
What the old one sometimes made by accident, all nodes killed and one disk old, is among `TestReportsSurviveEveryFault`'s faults. The wait for all three to join takes nothing from what the last test asserts. They are as strict.
