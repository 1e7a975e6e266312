# Tests for the open bugs that had none

Most had been seen once or twice, with real processes. We looked for each in virtual time. These figures are from the first seed that showed it, at 9b93e497.
Any change to the sender draws their calls anew, so they are [searched for and counted](../rare-bugs.md). None is mended.

| Id | The test's call | What it showed |
|---|---|---|
| T4b | TCP, 3 Mbit/s and 12% loss, with one second at 300 kbit/s | 1,234 kbit/s before, and 202 from 3 to 13 s after |
| T3w | TCP under a cap of 300 kbit/s, and the relay dies | 1,851 ms |
| T3x | Late feedback, and 15% loss on a party's own uplink | 8 s of sound crossed an ocean |
| T3y | A listener is there when the relay dies | 34% of the bitrate in the next 3 s, against 57% without |
| T3z | A slide of 20 kB meets a failover, at 600 kbit/s | 1.6 s. At 1,000 kbit/s, at most 1.1 in 24 calls |
| T3z | Six tracks under a cap of 500 kbit/s | 14 s, where the audit saw 6 |
| T3r | The busiest region of a fleet of 450 calls turns 600 ms slower | One call was refused five times, and took 1,502 ms: only just late |
| Z8d | Three wake with direct paths, after two more have joined. One of those leaves, and there is no leader for 4 s | Sleepers heard each other, and then not for 4.2 s |
| Z8e | The same with nobody leaving, and no leader for 9 s | Nobody is told within 5 s that the call is full |

**Z8d's cause.** A sleeper's slot has gone to a newcomer. The other sleepers still hear it directly, until they meet its successor, whose later grant wins.
It needs a leader for another slot, and had one within 0.8 s of there being one. So this is the wait that [Z8b's fix](five-wake-into-four-slots.md) left, whose test does not count time without a leader.
To mend it, a party would have to take a slot without the roster. It fits the gaps of 1.6 and 3.2 s in the play `doors`, but we no longer had those records, so that is an inference.

**T4b's cause,** by reading. In `leg/delivery.go`, loss becomes severe only on a leg that is thin, but stays so until the loss ends. Meanwhile the leg is given 1.05 times what it carries.
To let that lapse with the thinness is one line. But the same bound holds the floor on a link that really is thin, and [that broke when we tried it](../deaf-sender.md#t4b-the-one-line-does-not-do).

## Still without a test

| Bug | What was tried |
|---|---|
| A group fails over to two relays when seats are scarce | 27 fleets of 45 to 90 groups, with 7 or 14 seats a relay. None was late. |
| A call with late feedback is slow to leave a spoiled region | 27 fleets of 135 calls. None was late. |
| A call dials into a region that was just lost | 9 fleets with 30 or 40 such calls. None took 2 s. We did not see to it that the leader was lost too. |
| Nagle's algorithm in a proxy; BBR at a relay | The simulator has neither. Each has since got [a test in the lab](../nagle-and-bbr.md). |
| 30,000 dial at once | Nothing: virtual time does not count CPU. |

## A second search

These are cases of `TestNoCallOfAFleetInTroubleWaitsLong` and `TestTheStallsThatAreKnownAreGone`. Each has the conditions and the symptom of a bug that was seen with real processes or long ago. That its cause is the same is not shown.

| Id | The test's calls | What they showed |
|---|---|---|
| K71 | A region is lost beside one that is 600 ms slower | A failover of over 2 s in 2 fleets of 4. With 560 thin calls, 6 to 8 s in 5 of 5. |
| K72, K77 | A region is lost, and the other relays are short of CPU | Failovers and gaps of 2 to 6.7 s. With CPU to spare, and links that had just stalled, none was late in 5 fleets. |
| K94, K96 | Calls dial into a region that was lost with the leading coordinator | Set-up takes 2.2 to 3 s. A surge alone gave a p99 of about 1 s. So these are one bug, K94. |
| K74 | Only TCP, with 15 ms of jitter | 8 failovers of 20 take over 1.5 s. With 2 ms and 1% loss, none of 40 took over 0.41 s. |
| K88 | Twenty calls behind a queue of 20 ms | 39% bad seconds |
| K89 | 800 kbit/s, with late feedback and 2 ms of jitter | 1 call of 20 offered the link 1,195 |
| K92 | Two cameras | 1,374 kbit/s, for 1,660 |
| J6 | A direct path turns thin, with late feedback | [Over 6 s](call-stays-on-a-thin-direct-path.md#with-late-feedback) |

| Still without one | What was tried |
|---|---|
| K75 | In 4 of 5 nearly full fleets, groups took 2 to 2.7 s. The checker counted none as late, so no promise was broken. |
| K76 | In 5 more fleets no failover took over 0.82 s. |
| K86 | Nothing. It needs real browsers on recorded links, which we may not ship. |
| K87 | It too needs those links. [On three fresh seeds](../stall-targets.md) the worst 5% had 54.4 to 56.8% bad seconds, so the mean is within the target of 56. |
