# A leader whose port was closed stopped the store for good (G3)

**How it showed.** When the leader took no requests, as behind a firewall's wrong rule, the other two acknowledged no report, for as long as that lasted. Nothing was lost.

**Found by** a new test of [V2c](delete-outruns-a-slow-coordinator.md), whose first form held up one coordinator's answers, and hung, presumably when that one led. An independent review of the coordinators found it too, with a firewall.

**Cause.** A leader's heartbeats go by its own connections, so it kept its followers. They pass it their reports by theirs.

**Fix.** A leader that no peer has asked anything, while a majority have answered four of its surveys, steps aside as one with a slow disk does.

**Test.** `TestALeaderThatNobodyCanReachIsReplaced` had no acknowledgement in a minute without the fix. With it the whole test takes under 6 s.
With real processes, and the packets to or from the port dropped, a follower acknowledged a report after 4.8 and 5.9 s, where it had none in 25 s.

**Cost.** None was seen. The store waits about 5 s in this case, which is longer than after a crash.

**Tried.** An independent review closed the leader's port on real processes for 45 s: reports waited once, for 4.8 s. No leader stepped aside when a follower's port was closed, or one of three or of five was paused.
