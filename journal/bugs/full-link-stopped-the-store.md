# A full link stopped the store for up to 12 s (T1)

**How it showed.** `TestPastItsLimitTheStoreShedsAndGoesOnAcknowledging` failed 4 of 16 runs, with whole spans of 3 s in which nothing was acknowledged.

**Found by** the independent review of `a965b38`.

**Cause.** The store's own batches overran the link. Heartbeats then outlasted the lease of 500 ms, the leader stepped down, and every held batch was sent again. Batches that failed did not shrink the next ones.

**Fix.** The lease and the election timeout are 1 s. A batch is not sent again with under 1.5 s left. The packed bytes on their way are one window: it grows only while it is used and
batches take at most 400 ms longer than the quickest, and shrinks when they are slow or fail. A message's pieces are spread over a round trip, and a link slows down when one in nine is slow.

**Test.** That test, and `TestAFullLinkBetweenFarCoordinatorsDoesNotStopTheStore`, both unchanged; `TestBatchesGrowOnlyWhileTheyAreNeededAndMeetNoQueue` for the window, and `TestALargeMessageDoesNotLeaveInOneBurst`.
On four cores of a machine at a load of 130 to 330, beside other clusters, the far test passed 7 of 7 and the near one 3 of 3. Their least in 3 s was 580, where the limit is 300.
Their rig did change. A cluster across an ocean, and the process that carries its packets, now run before other work, as the lab's nodes do. The limits, load and link are as before.

**Cost.** Measured against `a965b38`, on those four cores, which the clients and other work shared. The first row is of the timeout alone. The others are single runs, from before the second review.

| | before | now |
|---|---|---|
| From killing or pausing the leader to the next acknowledgement, 40 times, idle: median (least to most) | 1.1 s (0.7 to 1.4) | 2.0 s (1.2 to 3.0) |
| `bench reports --rate 2500`: no acknowledgement, leader paused; killed | 1.2; 1.5 s | 2.5; 2.1 s |
| The same, restarting the leader beside a dead node | 2.2 s | 3.7 s |
| Its p99, two runs | 24, 24 ms | 29, 25 ms |
| Its burst of 40,000, two runs | 9.5, 7.6 s | 18.5, 9.4 s |
| Its refill, reports a second | 65,000 | 37,000 |
| At 120 ms and 2% loss, the first 15 s from idle: median; p99 | 321; 917 ms | 333; 1,780 ms |

So the 3 s within which writes should resume has no slack left, and across an ocean it will sometimes be missed. After the second review the last row was 380; 1,270 ms, against 374; 1,826 just before it.
In those two single runs, across that ocean and on a very busy machine, a paused leader stopped acknowledgements for 6.6 s, against 4.3.

On an idle machine of 32 cores, [three runs of each](../results-to-833328a.md#what-the-bug-fixes-cost) gave a p99 of 18 ms for 15, and a slowest report after a kill of 5.6 s for 1.4. The slow elections [have since been mended](slow-elections.md).

**What failed.** Only starting with two batches: the far test still failed 1 of 6. A least batch of 64 kB, for 32, did worse than without.

**Review.** With the first fix, the far test failed 1 of 5. A trace showed no election. The number of batches still began at ten, and grew on idle probes. Three nodes opened a connection for each piece at once,
the link dropped so much that one message to a follower took over 3 s, and size and number then grew together into the next overrun. The window came of that.
A probe that ended late could also make a node ready just after it had failed a report: `TestALateProbeDoesNotMakeANodeReadyThatHasJustFailedAReport`.

A second, independent review traced the far test, which still failed 1 of 6, and found three things.

- The pieces of a message left all at once. Over about 45 kB the link dropped the end of the burst, more than the added pieces make up for, and the message took 1 to 2 s for 0.3.
  The link's window shrank only at one slow piece in four, and so hardly ever. Spread out, the same link acknowledged about a quarter more.
- The window counted batches and unpacked bytes, and began at its least. So `TestCoordinatorsOnDifferentContinentsKeepUpWithAFleet` failed in CI: a new bug.
  Under the race detector and beside 18 or 24 busy loops on four cores, it failed 4 of 4 with that window, 3 of 4 at `a965b38`, and 1 of 4 now.
- Every failure that we traced came with the rig's own packets 150 to 400 ms late each way, for want of CPU. The link was then not the one that the test names. Beside 16 busy loops, 4 of 5 runs failed; with the rig put first, 0 of 8, with and without the other two changes.

A third review only read those changes. Putting the rig first leaves the tests' link, load and limits as they were, so on an idle machine they are as strict. The coordinators inherit that priority, so on a busy one they are spared a shortage of CPU too.
The window's test keeps its four steps and their outcomes, now for the weight.

A fourth found [why the far test still failed on a busy machine](far-link-was-late.md): its link was not the one that it names.

**Still open.** A round trip that swings to near a second still costs elections and acknowledgements, though no report. The far test failed once with the rig put first, at a load of over 200 on the machine,
beside eight other clusters on its four cores and before the window was changed. That run was not traced.
It failed 3 of 8 more, on three shared cores at a load of 40 to 113, with elections as they were. In the one failure that was [traced](slow-elections.md), with quicker elections, the leader lost its lease twice in 5 s.
