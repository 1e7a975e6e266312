# One full, hung or damaged disk stopped a sound majority (DI2, DI3, DI4, DI8, K43)

**Found by** an independent test of bad disks. K43 was known, and a review traced it.

| | How it showed | Cause | Fix |
|---|---|---|---|
| DI2 | Two disks that were only full were called lost, and the advice destroyed their reports. | A disk counted as failed until it had opened. | While any is still opening, the gate says so and advises nothing. A loss now says that disks which gave errors may hold the most. |
| DI3 | No call started while the roster's founder had no room, or its reads hung. | Only the log and `Apply` counted towards fitness. Each failed join began the wait for a founding again. | A read or a wait for room that takes 2 s makes a node unfit, as does a new history's snapshot that stands still for 10 s. Only a step that succeeds begins the wait again. An unfit peer whose snapshot did not come is left alone for 30 s. |
| DI4 | Two sound stores elected nobody. | The sick disk's log was the floor. | [It is left out where that is safe](../sick-disks.md). |
| DI8 | A replacement never joined. | It asked only the leader, whose snapshot had a bad bit. | It asks each peer of that history in turn, and its status has the error. A node checks its snapshot once it has been asked for it, and writes it again if it is bad. |
| K43 | A busy cluster had no leader for a minute. | One missed question began the wait for a founding again. | The time is added up until there is a leader. The minute itself was not reproduced. |

**What failed.** Leaving every unfit log out of the floor loses entries in the model. Trying each peer that `supersedes` did not mend DI8: to an empty disk only a leader does.

**Cost.** A leader is replaced if any read takes 2 s, a compaction's too. A lock for each read. A snapshot is read once more after a peer copies it. With a founder whose reads hang, calls start after about 22 s.

**Tests.** `TestDisksThatWaitForRoomAreNotCalledLost`, `TestASickFounderHoldsUpNoSoundMajority`, `TestTwoSoundNodesElectALeaderThoughAFullOneHasALongerLog`,
`TestAReplacementAsksEachPeerForItsSnapshot`, `TestAReplacementJoinsThoughSnapshotsAreDamaged` and `TestAMissedQuestionDoesNotBeginAFoundingsWaitAgain`. The model of foundings now has a founder that stalls.
