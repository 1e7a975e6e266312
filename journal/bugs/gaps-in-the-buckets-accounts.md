# Gaps in the bucket's accounts

BU1 to BU5. Found by an independent test of [the new accounts](../every-file-is-accounted-for.md). The first three came with them.

| Id | How it showed | The cause | The fix | Test |
|---|---|---|---|---|
| BU1 | Files that were deleted on purpose left every miss at 503. | A deletion looks like a loss, and a loss could not be accepted. | An object under `_given-up/`, which `status` names. | `TestAnOperatorCanGiveUpLostFilesAsTheStatusSays` |
| BU2 | A trial won the folder after the storage was away, or the live cluster was resized. | A claim ran out while nobody could renew it, and at once for trial and heir. | A newcomer first watches working storage. One that has seen the other run waits twice as long. | `TestAClaimRunsOutOnlyWhileItIsWatchedAndLastForATrial` |
| BU3 | After an upgrade, files from before a resize outlived a short retention. | They were kept for 30 days, in case this was a trial. | Only a history that this release began can be one. Its id shows that, since nothing else is on every disk in the old format. One old id in 256 looks so by chance. | `TestOnlyAClusterThatMayBeATrialKeepsAnEarlierReleasesFilesPastItsRetention` |
| BU4 | With snapshots put back and the storage away, a call lacked a sealed report. | Only an empty answer was doubted. | Calls get 503 until the bucket has been seen. | `TestANodeThatCannotListItsBucketCallsNoReportAbsentAndTakesNewOnes` |
| BU5 | Going forward again, a node with nothing to merge said 404. | It did not ask the others. | While it has old files, it does. | `TestUpgradingAgainKeepsWhatBothReleasesStoredSinceTheFirstTime` |

**What is left.** In BU4's case, other content for a sealed id is still taken. Such a node cannot tell it from an ordinary restart, so refusing would stop all reports whenever a cluster restarts while its storage is down.
