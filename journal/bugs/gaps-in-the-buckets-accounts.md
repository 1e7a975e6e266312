# Gaps in the bucket's accounts

BU1 to BU5. Found by an independent test of [the new accounts](../every-file-is-accounted-for.md). The first three came with them.

| Id | How it showed | The cause | The fix | Test |
|---|---|---|---|---|
| BU1 | Files that were deleted on purpose left every miss at 503. | A deletion looks like a loss, and a loss could not be accepted. | An object under `_given-up/`, which `status` names. | `TestAnOperatorCanGiveUpLostFilesAsTheStatusSays` |
| BU2 | A trial won the folder after the storage was away, or the live cluster was resized. | A claim ran out while nobody could renew it, and at once for trial and heir. | A newcomer first watches working storage. One that has seen the other run never takes the folder. | `TestAClaimRunsOutOnlyWhileItIsWatchedAndNeverForATrial` |
| BU3 | After an upgrade, files from before a resize outlived a short retention. | They were kept for 30 days, in case this was a trial. | Only a history that this release began can be one. Its id shows that, since nothing else is on every disk in the old format. One old id in 256 looks so by chance. | `TestOnlyAClusterThatMayBeATrialKeepsAnEarlierReleasesFilesPastItsRetention` |
| BU4 | With snapshots put back and the storage away, a call lacked a sealed report. | Only an empty answer was doubted. | Calls get 503 until the bucket has been seen. | `TestANodeThatCannotListItsBucketCallsNoReportAbsentAndTakesNewOnes` |
| BU5 | Going forward again, a node with nothing to merge said 404. | It did not ask the others. | While it has old files, it does. | `TestUpgradingAgainKeepsWhatBothReleasesStoredSinceTheFirstTime` |

## Other content for a sealed id (the rest of BU4, and OT6)

A second independent test found the same after a plain restore, while a file was away with its index (OT6). A doubt that could be about any report stopped reads, and no write.
Refusing every report would stop them all whenever a cluster restarts while its storage is down. Two facts narrow that.

- An id holds its token's date, so a report cannot be in a file that is older than its token. Each such doubt now has a date, and only reports from before it wait.
- What the disks lack was stored after their snapshots, and was sealed `--seal-after` later. So a node notes in `memo.json` when it last ran, and after a shorter stop nothing waits. It does not renew that date while it is in doubt, or a second restart would clear it.

**The cost** is one small synced file every 30 s. With the storage away, a node that has been down for a day, or has a new disk or release, gives 503 to reports whose tokens are over a day old.
It assumes that the clocks and `--seal-after` were not put back with the disks. The ids of `a965b38` hold no date, so those wait whatever their token's.

**Tests.** `TestADiskThatIsPutBackWhileTheStorageIsAwayTakesNoRivalOfASealedReport`, `TestAShortStopWhileTheStorageIsAwayHoldsUpNoReport`, and that of OT5.

## A lost file left no trace once every disk was put back (OT5)

That test also got 404 for the reports of such a file, while `status` passed. Only a restore looked for holes between files. And the cluster soon sealed into those positions, and wrote over the claim that named its last file.
Every node now looks for holes, and the leader lists them in its claim before it seals. `TestAFileThatWasSealedLaterAndIsLostWithItsIndexIsMissedUntilItIsBack` shows it.
