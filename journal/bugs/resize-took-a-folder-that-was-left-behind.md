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

## It took a folder that lacked waiting webhooks (OF1)

**Found by** an independent test of the operator's procedures.

**How it showed.** The receiver was down, and events had moved to files. The kept disk had 16% free, so it was ready and had not copied them. After a resize by the manual, none of 10 came, nor did `events.lost`.

**The cause.** To have everything meant the roster and the store, and not those files.

**The fix.** The coordinator also asks a majority which files are owed, and must have each. A later file needs its disk, since the others are too few. The cost is that request, twice a second while a bare majority is up.

**Test.** `TestACoordinatorWithNoRoomForTheFilesIsReadyButDoesNotHaveThemAll`.

## It took a folder that had lost writes since its stop (OF6)

**Found by** the same test, which cut a write-ahead file short, as a bad disk or copy would.

**How it showed.** The command "kept all 7717" of 12,200 reports, and the rest were 404. With the roster's log cut, joins and leaves were lost with no `events.lost`.

**The cause.** The coordinator's note said that it had everything, and not how much that was.

**The fix.** It has the last entry of each group. The command refuses a folder that does not reach both, before it changes anything. A second test then removed a file of waiting webhooks (SF2), so the note lists those too, and the command reads each. A running coordinator copies a file that is missing, but not one that is damaged (TF2), so the refusal says to move that aside.

**Test.** `TestAResizeRefusesAFolderThatHasLostWritesSinceItsStop`.

## The manual threw away what the new cluster had taken (OF5)

That test also followed step 4, which said to go back to an old folder if the kept disk was lost before all were ready. But the store opens with a majority, so 30 acknowledged reports were lost. The step now says to start that coordinator empty, which kept them all, and to go back only if the store stays shut.
It first went by the time in `reports status`. After a kill that time lags what a folder has, and a second test lost 10 reports by it (SF3). Comparing the counts that `accept-loss` keeps lost 10 too, when more had expired than had come (TF1).
So the operator compares the times that it prints for the two folders. A new folder that has finished its first copy has all that the old one has, and a time that is no earlier, however it lags.
