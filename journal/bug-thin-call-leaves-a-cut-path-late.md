# A thin call with late feedback is slow to leave a direct path that is cut (T3h)

**How it showed.** In trials of the floor. A party has 400 kbit/s and late feedback, and its direct path is cut. Behind a policer about half of 24 streams stop for over 1.5 s, and at worst for 2.7. Behind a bucket of 32 kB 9 of 24 do, for up to 3.6 s.
With prompt feedback behind that bucket none of 24 did, though an earlier trial saw two of 48, for up to 4.4 s.

**Found by** the developers, in the simulator.

**Cause.** Not traced.

**Fix.** None has been tried.

**Test.** `TestAThinCallWithLateFeedbackSoonLeavesADirectPathThatIsCut` is marked.
