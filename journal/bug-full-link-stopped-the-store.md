# A full link stopped the store for up to 12 s (T1)

**How it showed.** `TestPastItsLimitTheStoreShedsAndGoesOnAcknowledging` failed 4 of 16 runs, with whole spans of 3 s in which nothing was acknowledged.

**Cause.** The store's own batches overran the link. Heartbeats then outlasted the lease of 500 ms, the leader stepped down, and every held batch was sent again. Batches that failed did not shrink the next ones.

**Fix.** The lease and the election timeout are 1 s. A batch is not sent again with under 1.5 s left. The number and size of batches are one window: it starts small, grows only while it is used and
batches take at most 400 ms longer than the quickest, and shrinks when they are slow or fail.

**Test.** That test, and `TestAFullLinkBetweenFarCoordinatorsDoesNotStopTheStore`, both unchanged; `TestBatchesGrowOnlyWhileTheyAreNeededAndMeetNoQueue` for the window.
On four cores of a busy machine, the far test passed 5 of 6 runs, and the near one its only run. Seven traced runs of the far load, two of them beside a busy loop on each core, never fell below 650 in 3 s after the start, where the limit is 300.

**Cost.** Measured against `a965b38`, on those four cores, which the clients and other work shared. The first row is of the timeout alone. The others are single runs, with every other fix in too.

| | before | now |
|---|---|---|
| From killing or pausing the leader to the next acknowledgement, 40 times, idle: median (least to most) | 1.1 s (0.7 to 1.4) | 2.0 s (1.2 to 3.0) |
| `bench reports --rate 2500`: no acknowledgement, leader paused; killed | 1.2; 1.5 s | 2.5; 2.1 s |
| The same, restarting the leader beside a dead node | 2.2 s | 3.7 s |
| Its p99, two runs | 24, 24 ms | 29, 25 ms |
| Its burst of 40,000, two runs | 9.5, 7.6 s | 18.5, 9.4 s |
| Its refill, reports a second | 65,000 | 37,000 |
| At 120 ms and 2% loss, the first 15 s from idle: median; p99 | 321; 917 ms | 333; 1,780 ms |

So the 3 s within which writes should resume has no slack left, and across an ocean it will sometimes be missed. We take the last row to be the window's slow start, and did not check that.

**What failed.** Only starting with two batches: the far test still failed 1 of 6.

**Review.** With the first fix, the far test failed 1 of 5. A trace showed no election. The number of batches still began at ten, and grew on idle probes. Three nodes opened a connection for each piece at once,
the link dropped so much that one message to a follower took over 3 s, and size and number then grew together into the next overrun. The window came of that.
A probe that ended late could also make a node ready just after it had failed a report: `TestALateProbeDoesNotMakeANodeReadyThatHasJustFailedAReport`.

**Still open.** The far test's one failure, with 50 reports in its last 3 s, came while the project was being compiled on the same cores. That run was not traced, so we cannot say that it was only short of CPU.
