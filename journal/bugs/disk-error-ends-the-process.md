# A disk that failed between two write-ahead logs ended the whole coordinator (S23)

**How it showed.** The process died with "unlock of unlocked mutex", where only its store should stop and calls still be set up. So did one that was stopped while it waited there for room. Nothing was lost.

**Found by** the test of [S20](full-leader-keeps-leading.md), as it stopped its nodes.

**Cause.** Pebble panics if it cannot close one log or begin the next. It has let go of a lock that a deferred call then lets go again, which no `recover` can stop.

**Fix.** An error in writing, syncing, closing or beginning such a log fails the disk and parks its goroutine, before Pebble sees it.

**Test.** `TestADiskThatFailsBetweenTwoLogsStopsOnlyTheStore` ends its process without the fix. One real coordinator that was stopped on a full disk did not meet the case, and ended cleanly with either build.

**Cost.** A coordinator whose archive has met such an error may take 3 s longer to stop.

**Review.** An independent review made a real leader's archive folder immutable. The old build died, 2 of 2. The new one stopped only its store, set up a call and lost nothing, as it did with its log folder immutable, its file system shut down, or full. A restore onto too small a disk ended with its error in 3 s, at seven sizes.
