# What the roster, the ledgers and the sender's mends cost, together

`833328a` and `7287aae9` ran in turn on an idle machine of 32 cores, three times each. Each change's own gain is in its entry.

## Calls

Seeds 731901 to 731903 of the outside population, 1,000 calls each, which nobody had used. The outside judge scored them.

| | `833328a` | `7287aae9` | Fewer points | The must |
|---|---|---|---|---|
| Bad seconds, % | 15.0, 15.0, 14.9 | 12.7, 11.9, 12.1 | 2.76 ± 0.16 | 3.5 |
| Worst 5% | 63, 66, 65 | 58, 53, 54 | 9.6 | 14 |
| Groups | 18.3, 18.7, 19.6 | 15.8, 15.0, 16.6 | 3.1 | 4 |
| Two networks | 18.1, 19.4, 17.0 | 13.2, 13.4, 12.0 | 5.3 | 6.5 |
| Late feedback | 25.0, 21.0, 23.8 | 23.0, 16.7, 21.8 | 2.8 | 6 |
| UDP blocked | 29.1, 25.3, 31.3 | 28.8, 21.8, 27.5 | 2.5 | 7 |
| **Blank calls** | 4.9, 2.2, 4.5 | **5.2, 3.0, 5.2** | **0.6 more** | 1.1 |
| kbit/s | 1,120, 1,118, 1,108 | 1,148, 1,149, 1,138 | | |
| Late failovers | 0, 1, 0 | 0, 2, 0 | | |

The first version, `3b7ce7a`, ran in turn with it too, on 300 calls each of seeds 731911 to 731913: 20.6, 21.2 and 21.2% bad seconds against 12.5, 12.7 and 12.5, and 16 to 17% blank calls against 5 to 8.

Every must is missed. Nearly all of the gain is [the mend of the shapers' rules](beliefs.md).

**Blank calls rose on all three seeds, and we do not know why.** They were first seen to rise as the ledgers changed, so we guessed at a call's start or end. That was wrong.
On 500 other calls, five became blank and two ceased to be, against `837035af`. In all five the blank seconds are in mid-call, from 17 to 44 s.
Two have a handover and three a direct path. One group of three, `0172` of seed 550101, has a gap of 13.5 s where it had 5.1. That is the place to begin.

## Nodes

| | `833328a` | `7287aae9` |
|---|---|---|
| `bench relay --cores 1 --compare=false --duration 1500ms`: calls | 672, 640, 751 | **546, 640, 593** |
| `bench reports --steady 8s --burst 60000`: p99 at 5,000 a second | 15.5, 17.2, 17.0 ms | 17.8, 17.1, 17.2 ms |
| The burst | 3.5, 2.6, 2.6 s | **9.7, 10.1, 8.9 s** |
| No acknowledgement after the leader is killed | 1.1 s | 1.1 s |
| The slowest report after it is paused | 1.5 s | **2.1 to 2.4 s** |
| p99 while a follower refills | 116 to 119 ms | **523 to 533 ms** |

The burst is slower on purpose: 7,500 reports a second are let in, so that joins are not held up. The last two rows are probably that pacing too, as a backlog is refused with hints, but we did not trace them.
The relay's median is 12% lower, with ranges that touch. Its kernel path only lost code, and the host took the CPUs away for longer in the two low runs (6 and 8 s, against under 2). It needs measuring again before the relay is changed.
The benchmark of reports was stopped after 60 s, before its last phase.
