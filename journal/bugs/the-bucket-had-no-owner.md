# The bucket had no owner

K4, K5, K7. Known, and shown on real processes by a review of the known issues.

**How it showed.** A trial restore with a shorter retention deleted the live cluster's files. Two clocks that were weeks ahead expired everything. With `--bootstrap` left on, a cluster that had lost every disk started empty.

**The cause.** Whoever had the folder's name deleted there, by its own positions, clocks and settings, and nothing in the folder spoke for its cluster.

**The fix.** [A claim in the folder](../every-file-is-accounted-for.md), with its costs. Files go by date alone, past the longest retention of any claim. No date counts that is later than the storage's own, from its `Date` header. No cluster is formed over a folder in use.

**Tests.** `TestATrialClusterOnlyReadsTheLiveOnesBucket`, `TestClocksThatAreWeeksAheadOfTheBucketsExpireNothing`, `TestNoNewClusterIsFormedOverAnothersBucket`, `TestNothingIsSealedIntoAFolderThatLacksTheClustersFiles`.

## Who is alive (the rest of K4, OT1, OT3)

An independent test of the operator's procedures found the last two.

| | How it showed | The cause | The fix | Test |
|---|---|---|---|---|
| K4 | A trial sealed into the live folder once the live cluster had been down for hours. | It forgot that it had seen that one at work. | Each node saves that, and then only an operator's object frees the folder. | `TestATrialThatHasSeenTheLiveClusterSealsOnlyOnceItIsToldThatThatIsGone` |
| OT1 | Putting a file back stopped sealing for four hours, in which a trial took over. | Any write of an earlier cluster's file passed for a sign of life. | Only its last file counts, unless its claim names that. For the folder's owner, it must hold reports from after the owner's claim. | `TestAFileThatIsPutBackIsNoSignThatItsClusterRuns` |
| OT3 | After a resize, a shorter retention deleted no file, and `status` passed. | Every file was kept for the longest retention of any claim. | A cluster that stopped before this one's claim holds none of this one's files. For its own, `status` fails and names that same object. | `TestFilesThatOutliveAShortenedRetentionAreToldOfAndGoAsTheStatusSays` |

**The cost.** Whoever starts a restored cluster before stopping the old one must make one object before it seals.

**What no design can mend.** A trial that never sees the live cluster write has the same backup, settings and bucket as a true restore, which must seal and delete. A live `d32179ec` writes only when it has reports to seal, and never states its retention.
When the live cluster returns, it has the same disks and bucket as one that was put back to before a true restore, which must take that one's reports in.

## With no bucket (the rests of K5 and K7)

**K5.** Each node keeps the last date that it is sure of, and moves it on by the time for which it runs. It saves that, and takes a peer's if that is later. A leap of over an hour expires nothing, until a report comes whose token and call are both that late.
Counting only running time would have kept reports too long after every outage. Going by reports alone would have let an idle cluster keep its last ones for ever.
The cost: after the whole cluster was down for over an hour, expiry is late by as much, until the next call. `TestWithNoBucketALeapOfTheClocksExpiresNothingUntilAReportBearsItOut` shows it.
If the backend's clock and a device's are as wrong, every clock that a node can hear agrees, as after a real outage. A restored cluster trusts its clocks, since the backup remains.

**K7 cannot be mended.** A coordinator's inputs are its settings, its keys, its disk and its peers. With every disk empty they are those of a first start, at which `--bootstrap` must form a cluster.

| Considered | Why not |
|---|---|
| A mark beside the keys | The unit and the image make that folder read-only, and a replaced machine gets a new copy. |
| Refusing keys that are old | A first start may come long after `keys new`, and the manual allows that. |
| Asking the relays | They come to the coordinators, and may not be up. No wait for them is long enough. |

Nothing is destroyed by it: the backup can still be restored. A test of it could never pass, so there is none.
