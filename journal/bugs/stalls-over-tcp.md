# A party with only TCP stalled for seconds (F4, A9, A4)

**How it showed.** Behind a policer its picture had gaps of up to 4 s (F4). With a little loss, its picture stopped while its sound went on (A9). On the brief's cliff, to 400 kbit/s with 12% loss, it stalled for seconds (A4).

**Found by** the independent review of `a965b38`.

**Cause.** TCP delivers everything, however late. A report lists the frames that can be decoded, late ones too, and the sender took that for success (F4). One lost segment held up a frame, and all later ones leant on it (A9).
When the link fell, the relay's eight connections had each taken a window's worth, which all had to cross, and the party's own acknowledgements waited behind it (A4).

**Fix.** A report's own time shows that frames are missing their deadline. The sender then gives them up, and holds the floor for 0.7 s. No frame leans on one whose acknowledgement is 80 ms overdue.
The relay holds media back while a lane has more unacknowledged than it was given in about a round trip (`relay.Throttle`, which the simulator uses too).

**Test.** `TestASenderNoticesThatItsFramesArriveTooLateToPlay`, `TestOverTLSNoFrameLeansOnOneThatIsOverdue` and `TestARelayDoesNotBuryAFallenLinkThatHasOnlyTCP` each fail without their part.
`TestALaneThatIsBehindGetsNoMoreMediaUntilItCatchesUp` uses a real socket. The body of `TestSevereLossStallsNoPartyThatHasOnlyTCP` became a function that two tests share, with the same calls and limit.
The audit's play `tcploss`, A9's first case, kept every promise. In the lab, F4's first case is frozen for 42 and 43% of the time, from 70 and 76: better, and far from well. On the cliff, in the lab:

| | Streams | Longest gap | kbit/s | Audio played |
|---|---|---|---|---|
| Before | 8 | 1.7 to 3.3 s | 51 to 89 | 62 to 79% |
| The sender's two fixes | 8 | 2.0 to 3.9 s | 48 to 80 | 57 to 76% |
| And the relay's | 10 | 1.0 to 2.1 s, and one of 3.2 | 62 to 121 | 57 to 84% |

**Review.** An independent review of the sender's two fixes found that they do nothing for the cliff, as the table shows. Another found that the relay's had caused two new stalls. Both are mended, and each test fails without its mend.

- One dead connection, as when a firewall forgets it, kept all media from the other seven: what it held was never acknowledged. One that has timed out is no longer counted.
  See `TestOneDeadConnectionDoesNotKeepMediaFromTheRestOfItsLane`, which uses a real socket.
- The round trip was the kernel's least of five minutes. When a route got 105 ms longer, a clear link of 3 Mbit/s had 69% bad seconds and was frozen for 23% of a call, against 4% and none with no throttle.
  It now follows the smoothed round trip, except just after a loss: 8% and none. See `TestAPartyThatHasOnlyTCPKeepsItsPictureWhenItsRouteGetsLonger`.

The mends give back a little on the cliff: in 24 simulated calls it is frozen for 16% of the time, between about 15 before them and 19 with no throttle. The table's last row is from before them.

A further review of those mends made the route 105 ms longer under a steady loss of 0, 0.5 and 2%, in 9 simulated calls. The lane never stayed shut, and the bitrate was about that of a route that was long from the start, or better. The longest gap was 1.3 s, against 0.8.

**Cost.** On 51 calls of the population with UDP blocked, the relay's fix gives 26.7% bad seconds, from 25.5. It asks the kernel about each connection when a lane may be behind; that CPU was not measured. Only Linux is asked.

**What failed.** Simulated streams with a gap of over a second on the cliff, of 48. There were 42 before the relay's fix, 22 with it, and 9 over UDP.

| Tried in its place | |
|---|---|
| The least stalled connection; only those with nothing unsent | 48; 42 |
| 4 or 16 connections | 48; 46 |
| Repair at any price once the picture stands still | 43 |
| No connection with a segment unacknowledged for 120 ms | 26 |
| Never more than 1,250, 1,000 or 600 kbit/s over TLS, which blurs every such call | 24; 18; 8 |
| The same throttle at the party's end too. Not built, as each phone would need its own way to ask | 14 |

In the lab, Cubic in place of BBR and linear timeouts for thin streams gave nothing.

## A second attempt at A4

**Cause.** Traces of each connection through the fall showed four.

- The throttle counted bytes that had arrived and waited behind a hole. It stayed shut for half a second over an empty link.
- A connection that was waiting for its timer went on taking packets, up to 2 kB of them, while the others were free.
- Behind a shaper the sender took 400 kbit/s for 700 to 1,100, and cannot see TCP's resends. The queue that it built made TCP's timers longer still.
- About one packet in fifteen is too late whichever connection it takes, and audio had no second copy.

**Fix.** The throttle leaves out a connection that is resending, and is tighter. All but a lane's first connection take a packet only once they have sent the last (`sys/unqueued`).
A thin leg on which many packets are overtaken is held to the floor's rate. Audio that is overdue there gets a copy. A stalled picture sends one frame in three, and none over TLS is above 1,650 kbit/s.

**Test.** `TestAPartyThatHasOnlyTCPKeepsItsSoundAndAMovingPictureAtTwelvePercentLoss` fails without the fix. `TestAWriteLeavesNothingUnsentInTheKernel` uses a real socket.
The brief's cliff, both ways, on seeds that nothing was tuned on. "Steady" is from 7 s after the fall.

| | Streams | Over 1 s at the fall (worst) | Over 1 s when steady (worst) | kbit/s | Audio (worst) |
|---|---|---|---|---|---|
| Simulated behind a shaper, before | 100 | 72 (3.4 s) | 77 (3.1 s) | 82 | 81% (68) |
| After | 100 | 18 (1.6 s) | 1 (1.5 s) | 135 | 98% (92) |
| Simulated with no bucket, before | 100 | 76 (3.4 s) | 9 (1.7 s) | 113 | 89% (79) |
| After | 100 | 9 (1.7 s) | 4 (1.2 s) | 112 | 98% (95) |
| In the lab, before | 12 | 10 (2.2 s) | 7 (1.9 s) | 75 | 82% (71) |
| After | 12 | 4 (1.9 s) | 0 (0.6 s) | 111 | 98% (94) |

**Cost.** Over TLS a link of 3 Mbit/s plays 1,685 kbit/s, from 1,975. Thinner links with 5 and 12% loss play as much as they did, or more. Each packet over TLS costs one more system call; that was not measured.

**What failed.** All simulated on the same cliff. No choice of connection got the share of late packets under 5%, since a lost resend always waits for the timer.

| Tried | |
|---|---|
| 12 or 24 connections; some kept in reserve | 107 and 68 kbit/s, against 130; no gain |
| Several packets to a segment | 76 to 111 kbit/s |
| A small packet to provoke a quick resend; the packet again on another connection | No gain; 55 kbit/s |
| The throttle at the party's end too | Twice the gaps at the fall |
| Repair as over UDP | 70 to 80 kbit/s, and twice the gaps |
| Never believing less than the floor's rate | It stalls a link of 230 kbit/s for good |
| A sender that is told the best fixed rate | 140 kbit/s with 94% of audio |

In the lab, a shorter least timeout (`TCP_RTO_MIN_US`) and Cubic in place of BBR made no difference that one call each could show.

**Still open.** A4: `TestSevereLossStallsNoPartyThatHasOnlyTCP` stays marked, for the gap at [the fall itself](floor-under-loss-both-ways.md). Only one of its 16 streams still failed, so it has 16 more seeds after the same eight, lest it pass by luck. The worst 5 s are usually under the floor's 135 kbit/s, as they are for the sender that is told the rate.
At 30% loss (T4) 39 kbit/s and 83% of audio play, from 35 and 65%. A bare sender of fixed load got at best 156 kbit/s through eight connections in time, where the floor needs 168. That is evidence, and no proof.
With late feedback as well, all of 12 streams stalled at 12% loss, for up to 17 s, and 16 kbit/s played. That has since been [narrowed](tcp-with-late-feedback-sends-nothing.md). That was so without the bound on a thin leg too, and is a marked case of `TestASteadyThinLinkStaysUnfrozenWithLateFeedback`.

**Review.** An independent review simulated the fall and a return to 3 Mbit/s. With prompt feedback none of 12 streams stalled on the thin link, against 11 without the bound on a thin leg. That bound lifts in 3 s if 2% loss remains,
and in 10 s, at worst 22, if 5% does. The picture meanwhile stays near the floor, with no gap. The marked test has its first eight seeds and its limit as they were, and fails when run strictly.
