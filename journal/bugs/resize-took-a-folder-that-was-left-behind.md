# A resize took a folder that the others had left behind (OX8)

**Found by** an independent test of the operator's procedures.

**How it showed.** One coordinator of three was paused. Then a second was, as the first woke. All were stopped, the second last. `reports resize` said that its folder had kept every report, and ten were 404, with no `events.lost`.
The operator had skipped the wait of step 2, but the command promises to refuse such a folder.

**The cause.** That coordinator had once had everything, as one of two, and then heard nobody. It took silence for a stop.

**The fix.** One of a bare majority now leaves Raft as it stops, and tells the rest how long it has been since it worked with each other coordinator.
A folder passes only if each of them has said so, and none had worked with an outsider since that folder last had everything. Any commit without it would have needed one of each.

**Not chosen.** Noticing the pause would not cover a cut. Comparing the ends of the logs would refuse a busy cluster, whose leader stops with entries on their way.

**What it cost.** A resize is refused if one of step 3 is killed, or runs `d32179ec`. While a bare majority is up, each commits two empty entries a second more.

**Tests.** `TestAResizeRefusesTheLastFolderIfTheOthersWentOnWithoutIt`, `TestFarewellsVouchOnlyIfEachOfTheMajorityWorkedWithNoOtherSince`.
