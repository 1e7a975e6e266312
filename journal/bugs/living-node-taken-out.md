# The leader took out the living node instead of the dead one (K2)

**How it showed.** The network failed for over 10 s, and one coordinator did not come back. The other two then had no leader, in 10 of 24 trials with real processes.

**Found by** the independent review of `a965b38`.

**Cause.** A node that was elected during a survey found both peers silent, and demoted the one with the lower id.

**Fix.** It demotes only a node that missed this survey, and only if a majority answered it.

**Test.** `TestTwoLivingNodesCarryOnAfterAnOutageThatTheThirdDidNotSurvive`. With the fix taken out it failed 4 of 4 runs, though it passed once on a machine that was badly short of CPU.
When the fix was first tried, 0 of 24 trials hung.

**Cost.** None.

**Review.** By reading: those who answered are a majority, and stay voters, so they can commit the step, with five as with three. One of them may still die just afterwards: that is [another bug](store-waits-though-a-majority-is-up.md).
A second, independent review ran the first case with real processes, resetting their connections for 11 to 14 s: 0 of 24 trials hung.
