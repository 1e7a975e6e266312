# Whole calls did not slow down for a swamped relay (R4)

**How it showed.** With their relay held to 12,000 packets a second, 24 simulated calls lost 30% for as long as they lasted. With real processes 16 lost 53%.

**Found by** the independent review of `a965b38`.

**Cause.** One sender hardly moves a shared bottleneck, so its loss passes for chance, and buys repair.

**Fix.** While the relay in use gives its health as under 0.5, the most that is sent through it falls by 18% a second from what was being sent. Then it rises by 6% (`send/yield.go`). The floor is still repaid.

**Test.** `TestWholeCallsSlowDownForARelayThatIsSwamped`. On another seed, over 60 s, loss was 22% in the first 5 s and at most 6% in any later 5 s.
With real processes, 12 whole calls behind one 70 Mbit/s queue had 58% bad seconds, against 86% at `a965b38`, in one run each.

**Cost.** Nothing while relays are healthy. After a spell, a picture takes 16 s to climb from 1,000 kbit/s to its full rate.

**What failed.** A ceiling that fell from the greatest bitrate, and faster, raised bad seconds from 65% to 77%. Of five pairs of rates tried, this one had the fewest: 61%, nearly all for a low bitrate.

**Review.** An independent review, by reading, found that the limit stayed on after a move to a sound relay, for up to 47 s. It now ends with the move: `TestAPictureThatLeavesASwampedRelayIsNoLongerHeldDown`.
A further review compared the tests in `swamp_test.go` with what they were before their helper was shared. The workload and limits are the same: the old case passes with no mark, and the marked one is new.
Another gave the limit alone a million random steps of time, relay, bitrate and swamping. It stayed within its bounds, held on every swamped relay, and ended with every move to a sound one. No whole call was run.

**Still open.** [A limit that lies before the machine](relay-blind-to-its-firewall.md) is now seen too, but calls overshoot it. And 24 calls at the floor still send about 9,000 packets a second, so a relay held to 7,000 goes on dropping 22%.
