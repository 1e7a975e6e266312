# Failing over without hearing anything

*This describes the first sender (`008c406`). Its design was replaced: see [one-objective](one-objective.md).*

**Problem.** 4% of [random calls](random-calls.md) broke the failover promise, and the count is too noisy to tune on: only half of them
have a relay fault at all. So we took the same calls and hit the relay in use every 4 to 5 s, a whole region one time in four. That gives
3,084 calls and about 550 slow faults, give or take 25. A throwaway tool sorted each by the queues on the four access links at the time, and we read about 150.

| What was in the way, at about `ae7ea62` | Slow faults |
|---|---|
| A queue in the sender's uplink, mostly in groups on 400 to 600 kbit/s | 150 |
| A satellite, with little or no time to spare by the relay that was left | 115 |
| TLS | 62 |
| The sender's own downlink was dark or jammed, so it never heard its relay die | 43 |
| Another's TCP held the queue | 43 |
| A policer | 42 |
| The receiver's uplink was dark or jammed, so it could not join a standby | 40 |
| A queue in the receiver's downlink | 29 |
| Anything else | 63 |

Faults with no route under 360 ms, or with a party suspended, are left out.

**Choice.** A sender that has heard nobody for 400 ms takes seats at its standbys, if they could seat all its home's calls, and asks nobody to
follow. Every 300 ms it makes a *beacon*: the smallest frame, leaning only on one that is known to have arrived. That goes to every standby with the newest audio.
The receiver hears the silence, searches as always, and finds the sender there. With its downlink dark for 8 s, a sender's
picture used to stop for 6.8 s when its relay died, and now stops for under 1.2 s. Those seconds are still bad ones, at three frames each.

Copying all the media would keep them good. We did not, because a dark downlink usually means a dark uplink too, and the copies would
lengthen the queue that must drain afterwards.

**Also mended,** each found by reading a slow fault:

- A probe's reply that had been held for under 900 ms counted as a sign of life, and kept a dead relay in use for as long.
- A group could go back and forth between a dead relay and a full one, and never take its direct paths. Its test passes on the old code too, which needed unlucky timing.
- A call over a satellite stayed for 5 to 25 s on a relay that was too far to play anything.
- On an uplink under 1 Mbit/s, Presence is held to about 30 kbit/s after a first burst, and the coordinators are asked later. Without the burst, single faults froze a fifth longer.

Together, on the code of the time, slow faults went from 664 to 553. Single faults and `calls/` stayed within their noise.

## What failed

Each figure is beside its own control, as the code moved under them.

| | Slow faults | Why, as far as we saw |
|---|---|---|
| Send nothing but beacons while the receiver says that it is frozen | 198 to 226 (a smaller run); 551 to 570 | Audio, reports and Presence still take half of a thin link, and fewer frames are fewer chances. |
| Add a beacon when packets arrive and no frame does (`44f89dc`, removed by `9de4971`) | 560 to 557 | It also hid a policer from a group. |
| Join every standby at the first silence | 557 to 557 | A lost region was quicker, and single faults 0.2 points worse. |
| Keep a group on one relay, and stay longer on one that answers | 532 to 527 | |
| Open a TLS lane's connections one at a time | no change seen | |
| On a thin link in a failover: the floor from the first doubt, no repair, slower reports | 541 to 533 | |
| **The floor of 150 kbit/s for the whole call**, as a bound | 547 to 361 | Every second is mush. |

**Our wrong guess** was that our own queues are most of what is left. The last row says that no rate control can remove more than a third.
We also expected the count to fall with each mend. But a stream is timed only if it was playing before the fault, so whatever makes
a marginal stream play gives it a chance to fail.

**Not built.** A party could take a seat for a peer whose uplink is dark, with a cookie that the peer had passed on beforehand.

An independent review found that a call whose peer had died kept a second seat for ever, and so could take the last one from another call's failover.
A search whose relay still stands now gives a scarce seat back after 3 s. Within those it can still happen.
