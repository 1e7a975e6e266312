# The store can wait though a majority is up (U2)

**How it showed.** In two ways. One of three is silent for over 10 s, and comes back just as another goes. Or two of five are dead, and a third restarts. Nothing is acknowledged until one more is back. Nothing is lost, and calls are set up.

**Found** during the fixes or their review.

**Cause.** A node that starts cannot tell that its disk is old, so it must hear from every peer that may hold what it has forgotten. [Taking a silent node out](../store-two-disks.md) lets the others restart without it, and so it cannot stand in for one of them.

**Fix, for five.** With one of the dead out, every quorum is three of four, and so has one of the two that are still running. They hold all that was committed, and have seen every term that was won. So a node that starts need not hear from the other dead one,
provided that those two have caught up, are in the same term, and know that it did not lead that term. The rule is `outnumbered`, in `reports/members.go`.

**Test.** `TestOneOfFiveRestartsBesideTwoThatAreLongDead` has lost its mark. `TestOneOfFiveLosesNothingWithAnOldOrEmptyDiskBesideTwoDead` rolls back each of the three in turn, the leader among them, and wipes one.
`TestASilentMemberIsWaitedForUnlessEveryQuorumHasAnswered` has the cases that must still wait. That the rule is safe against delayed messages is argued, and not tested.

**Cost.** None was measured. Coordinators tell each other who led their term.

**What failed.** Skipping the second dead node whoever it is, on paper: it may be a leader that is only cut off, counts the third's forgotten acknowledgement, and lets the fifth back in. Taking both out would acknowledge on two disks of five.

**Review.** An independent review attacked `outnumbered` on paper only: with a forgotten vote or acknowledgement that arrives late, a change of members that is half made, and a fifth that still believes that it votes.
It found no loss. Each needs one of the two that answered, to commit a step or to vote, and that one then refuses the other history. A second did the same, with the restarted node as the last leader too, and found none.
A third held messages up, and delivered them after either end had restarted. It found no loss. `TestOneOfFiveThatPassedTheGateBesideTwoSilentDoesNotSideWithThem` acknowledges on the wrong side if the gate forgets the longest log,
and `TestOneOfFiveWaitsForASilentLeaderWhoseMessagesAreLate` fails if the silent one may have led.

**Still open.** The case of three, for which no fix is possible: `TestAMajorityAcknowledgesWhenOneNodeReturnsAsAnotherGoes` is marked. Let A be long silent, and compare two histories.

1. A is dead, and C restarts with its own disk.
2. B is cut off, A returns, and A and C acknowledge a report. A goes down, C restarts with its disk of a minute before, and B can be reached again.

B and C hold and hear exactly the same in both, so they do the same. If they open, the second loses a report to one old disk, which is promised not to happen. If they wait, no node of three can ever restart beside a dead one.
So either A and C must not acknowledge, which is this bug, or that restart must go. We keep the restart, as the more common need. Bring B back, or start an empty one in its place.
Only a fourth disk could tell the two apart, such as the bucket's. But a bucket is optional, and it would be a fourth coordinator under another name: the restart would then fail whenever that was out of reach.

Two of five that restart together beside two dead also wait, as does one that restarts within 10 s of a death: none can tell that its disk is not old.

**Calls no longer wait.** The roster has the same gate, but [founds a new history](../roster-group.md) 1.5 s after it finds itself so. `TestAMajorityCommitsWhenOneNodeReturnsAsAnotherGoes` and `TestCallsAreSetUpThoughTheStoreIsShut` hold that.
The proof above was tried again for the store, and stands. Letting the absent node back only through one named peer mends half of the cases, and ends that peer's restart beside a dead one. Letting it back only within seconds of the other's going
needs a bound on clocks, and ends every restart that takes longer. Reports wait in their outboxes, and five coordinators meet this only with three down.

**One form of it was a plain bug.** The library refuses its vote to a candidate that its own log has out. If the leader went when only the returning node had the entry that let it back, that node had the longest log and could get no vote, so two sound nodes elected nobody, for good.
The transport now lets any longer log stand. `TestANodeThatWasJustLetBackCanBeElected` fails without that. A node is also ready only once it votes, so that a rolling restart does not walk into this.

**Nor do older tokens.** They waited for the store's removals. But while the third was out, every commit needed the node that is still running, so its disk has them all (`InEveryQuorum`).
`TestCallsAreSetUpThoughTheStoreIsShut` now joins with a token from before the fault, in 2.9 s. If the leader goes just after it has begun to let the third back, they still wait.
