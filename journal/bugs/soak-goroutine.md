# The soak took a change of leader for a leak

**How it showed.** One soak in two failed: a coordinator went from 95 goroutines to 101, where 100 were allowed. Another went from 101 to 93.

**Found by** the outside check, with real processes.

**Cause.** The leader has goroutines that the others lack, and each coordinator was held to its own first count. That also hid a leak of as many in one that had lost the lead.

**Fix.** The audit records who leads. If the lead has passed, the new leader is held to the old one's first count, and the old to the new one's. The allowance is still 5 for each process.

**Test.** `TestALeadThatPassesIsNoLeak` fails without it. `TestEachCheckCanFail` has a leak of 6 in the new leader, the old one and the third. The old check missed the second.
In a soak of 15 minutes at 293f248 the lead did pass: the new leader went from 93 to 100, which the old check would have failed, and the old one from 103 to 93.

**Cost.** None.

**Review.** An independent review read the check and its tests. The old check was wrong. The new one allows each role the same 5, and the three together no more than before.
