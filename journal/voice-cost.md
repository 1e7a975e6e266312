# With no picture, probe and report less

**Problem.** 32 kbit/s of sound cost 120 on a clean link, and two muted parties sent 71 each. The sound's own packets are 58. Most of the rest measured the link for a picture that was not there.

Clean is `scenarios/people/voice-only.yaml` without its fault. Field is 100 population calls from seed 20001, with no cameras, and a relay's fault in each.

| Each added to the last | Clean, kbit/s | Muted | Field, median | Sound lost | Calls with a late failover |
|---|---|---|---|---|---|
| Before | 119.9 | 71.3 | 161 | 1.11% | 0 |
| A train every 2 s, not 0.2 | 93.8 | 47.3 | 111 | 1.04% | 0 |
| A report every 100 ms, except for 2 s after a hole | 72.9 | 26.3 | 92 | 1.08% | 1 |
| Every 400 ms to a muted sender | 72.9 | 21.1 | | | |
| Beats every 100 ms, not 40, if neither has any media | 72.9 | 14.1 | | | |
| A train every 5 s | 70.7 | 12.9 | | | |
| **A report every 150 ms** | **68.5** | **12.9** | 85 | 1.06% | 0 |
| Two frames in a packet, on clean short paths (`e79290a6`) | 56.8 | | 81 | 1.10% | 1 |

Two frames in a packet come near the aim of 55, which one in each cannot. But every word is then heard after 119 ms, not 100, and on field links it saves only 4 kbit/s. It was not chosen.

On fresh calls, from seed 70001, before and after:

| | Median kbit/s | Sound lost | Speaker dry | Failover, p90 | Calls with a late one |
|---|---|---|---|---|---|
| 300 with voice | 136, 84 | 1.24%, 1.25% | 1.04%, 1.10% | 382, 398 ms | 1, 1 |
| 200 in which all are muted until about the fault | 121, 60 | 0.91%, 0.90% | 0.75%, 0.78% | 328, 384 ms | 0, 0 |

    HARBORLINE_LONG=1 go test ./internal/proving/promises -v -run 'TestVoice.*Cost' -track-calls 300 -track-seed 70001

**What it costs.** A camera that comes on starts from an older estimate. In 100 calls whose cameras came on twice for about 4 s, the time frozen went from 0.49% to 0.63%, and sound lost from 1.18% to 1.30%, at the same bitrate.
A change that should hardly matter gave 0.57% and 1.20%. Trains every 2 s were no better than every 5.

The rules go by what a sender says that it has, and what its receiver wants. They do not go by what has lately come: a picture that has paused for a queue is just what needs prompt news. So calls with pictures are unchanged, byte for byte.
