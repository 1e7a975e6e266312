# Three wrong judgements of a disk

**Found by** independent tests of the gate and of the operator's procedures, which left them as leads. Each was then shown by its test, in one process.

| How it showed | The cause | The fix | Test |
|---|---|---|---|
| The store opened without acknowledged reports. One disk was rolled back, and the only other that had them was full, with its log cut short. | A disk that cannot open was asked for its state only if its log could not be read at all. | A full one is always asked. That costs a second reading at such a start. | `TestAFullDiskWhoseLogIsCutShortStillShowsUpAnOldOne` |
| After a loss, the status named a disk that had less than another. | If the longest log had lost its state, the others were ranked by their states alone. A killed coordinator's is behind its log. | It names the longest log that a state leads up to. | `TestALossNamesTheLongestLogThatAStateLeadsUpTo` |
| After a restore with a wrong `--coordinators`, the status said that the disk had failed. | Any error that stopped the store was taken for the disk's. | It says that the number is wrong. | `TestAFolderThatWasRestoredForAnotherSizeIsNotCalledFailed` |
