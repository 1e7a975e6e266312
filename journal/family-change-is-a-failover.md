# A change of family is a failover

**Problem.** After [racing the families](racing-the-families.md), a change still missed 1.5 s at a round trip of 320 ms with 1% loss (T3v). A log of every packet showed three causes.

1. **With a cut outward only, the first Ping came 0.8 s after it.** The party still heard its peer, so it waited for the peer's alarm. The relay's stamps had shown at 0.4 s that nothing arrived, and the sender had stopped for that.
2. **The sender took the outage for news of its link.** It forecast 19 to 27% loss, and up to 4.8 Mbit/s where there were 2.5, and built a queue. With an unvouched clock this path has 50 ms to spare, so that was the second freeze.
3. **A false alarm in the 2 s before the cut left only the slow way,** which cost 0.6 s more.

## Options

| | For | Against |
|---|---|---|
| Keep a cookie for the other family (not built) | Saves a round trip. | The race's Pong already brings one. To save that trip, a party must change on silence alone, which is nearly always its own link's. It mends neither 1 nor 2. |
| **Ping when the stamps show 100 ms of nothing** | The Ping comes at 0.35 to 0.4 s. | More false alarms on a radio, which were not counted. A party with one family sends the Ping too, if its relay has both. |
| **Tell the sender of the change** | As after a relay's death, it writes off what was in flight, measures the leg's length anew, and holds back for 1.5 s. Its next frame needs no feedback to play. | One flag on a datagram. |
| **Let races run two ahead of their rate** | Mends 3. | 24 more small packets, once. |

## Result

The slowest failover of each call in `far-families-fail-in-turn.yaml`, in ms.

| | In time | Each call |
|---|---|---|
| Before, seeds 11 to 20, two labs at once on two cores | 1 of 10 | 1,385, 1,699, 1,718, 1,734, 2,155, 2,284, 2,313, 2,425, 2,558, 6,488 |
| After, beside those | 8 of 10 | 1,197, 1,213, 1,214, 1,241, 1,260, 1,305, 1,312, 1,457, **1,779, 2,455** |
| After, seeds 21 to 30, one at a time | 10 of 10 | 1,085 to 1,257 |

The three were not timed apart, but the cuts tell two of them apart. After a cut both ways the Ping is no earlier, and the party's picture is back at 0.70 s in place of 1.06. After a cut outward it is back at 1.03 s in place of 1.43 or 1.58.
The slowest is now the picture *to* that party, at about 1.2 s: the alarm (0.14 s), the race (0.37), the Join (0.32), and a round trip in which the peer learns which frame to lean on.
By that count 1.5 s holds to a round trip of about 400 ms, where nothing plays without a vouched clock. Longer ones were not tried.

24 calls of the population scored the same before and after, in every column.

**The lab's test keeps its mark.** In both misses the picture was back by 1.27 s and froze again. Those calls were short of CPU, and froze as long with no fault near. The tests that must pass are in virtual time, in `internal/endpoint/families_test.go`. Both fail without the change.

## The review's rows, again

`families.py`, unchanged, plays six rows of seven. In the seventh one party has only IPv6 and the other only IPv4, with no NAT64, and each relay listens in one family. Relays do not forward to each other, so there is no path. The call says so, and both reports are filed.
In a copy whose only change is that the IPv6 relay has both addresses, all seven play, with 287 to 297 of 300 frames.
`names.py`, unchanged, plays and files all eight: 425 to 448 of 450 frames, and 358 where the only name server takes 3 s. These ran just before the change above.
