# A party with only TCP stalled for seconds (F4, A9, A4)

**How it showed.** Behind a policer its picture had gaps of up to 4 s (F4). With a little loss, its picture stopped while its sound went on (A9). On the brief's cliff, to 400 kbit/s with 12% loss, it stalled for seconds (A4).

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

**Still open.** A4: `TestSevereLossStallsNoPartyThatHasOnlyTCP` stays marked. Nothing that we tried played over 130 kbit/s or 89% of audio there.
At 30% loss (T4) a bare sender of fixed load got at best 156 kbit/s through eight connections in time, where the floor needs 168.
