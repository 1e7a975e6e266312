# The targets for stalls, and what bounds each miss

**Only the last target is met.** Each figure is simulated, on seeds that nothing was tuned on, unless it says otherwise.

| | `d32179ec` | Now | Target | Bug |
|---|---|---|---|---|
| Play `severe` over UDP, with real processes: spells that stop, of 48 | 5 to 14 | 0 and 2 at `bfbbd146`, and 7 at `dd201341` (seeds 81231, 40517 and 66091), on three cores each of a busy machine. The last is more than `audit/expected.txt` allows. [An earlier build](expected-breaches.md) had 0 on free cores, and 40 on swamped ones. | 0, three times | F5 |
| The cliff with 2 ms of jitter, relayed: broken calls of 200 | 129 | 7, at `700c3a4f` | 2 | F5 |
| The same, direct | 200 | 69 at `700c3a4f`; 36 of 80 at `035223d0`, and with the mend of J6 | 2 | F5 |
| Feedback turns late at that fall: streams that stop, of 200 | 133 | 7, at `035223d0` | 2 | F5, F5h |
| Late in `sweep --faults 10000 --seed 5410001` | 3, on other seeds | 6, at `035223d0` | 0 | T3 |
| With `--jitter 2ms --seed 5310001` | Not run | 14, at `035223d0` and at `e0c9c433` | 0 | T3 |
| Broken in `sweep --chaos 1000 --seed 5210001` | 60 to 70 | 63, at `035223d0`. The checker puts 1 beyond any sender. | Only those | T3 |
| `compare d32179ec`, on three seeds: points of bad seconds | | +0.04, −0.16 and +0.03, each ± 0.12, at `4ac10067` | No rise: **met** | |

The seeds of `compare` were 730911, 418265 and 956043. The picture is 9 to 11 kbit/s thinner. The worst 5% have 54.4 to 56.8% bad seconds, for 54.8 to 56.5, and 3.3 to 4.6% of calls are blank, for 3.8 to 4.6.
The few calls with late feedback had 0.6 to 1.8 points more bad seconds on all three seeds. That was not traced.

## The cliffs

[The entry on jitter](jitter.md) has two rounds of attempts. On a direct path, 31 kB are in the link before any sign can be told from jitter, and 1 s of the fallen link is 50.
With late feedback, the longest stops are of [a fall that the sender misses](bugs/a-fall-that-nothing-shows.md).

## Single faults

Of the 20 late calls, 17 have late feedback. The 14 with jitter were read, a tenth of a second at a time:

| Calls | What happened |
|---|---|
| 9 | The call moved in time, and its sound came back within 0.7 s. The picture came back, and froze again. All have 3 to 10% loss on a link, and seven have feedback too late for a resend. |
| 3 | Sound and picture had stopped before the fault. In two, an uplink of 700 or 757 kbit/s was taken for 1,090 or 1,860 (K89). |
| 2 | The camera was off at the fault, and the sound came through it. The count starts when the camera comes on. These were not traced further. |

So none is a slow move. The sender already keeps near the floor while it resumes. [Eleven ideas](bugs/late-failovers.md) moved such counts by no more than chance, and no new one was tried.
Six against three is within chance, so no rise is shown, and none is ruled out.

## Random calls

Of the 63, 61 have a late failover, and 34 stall there with no fault too. Two have a gap on the floor, of 1.0 and 2.0 s.
Counted under the first that fits, 27 have a satellite, 12 only TCP, 13 late feedback and 11 none of these. Seventeen take under 2 s, and 17 over 5 s.
That is the mix that [was traced before](bugs/late-failovers.md), and these were not traced one by one. The 28 that are late or stopped only with their fault are not shown to be out of reach.

## Three wrong reports

The sweeps' summaries counted three calls whose reports were out by 2 s, and did not name them. A sweep now names and saves such calls. They are [VS1 to VS3](bugs/reports-at-the-edges-of-a-pause.md).

## The floor across an ocean (F5o)

In two traced calls the link is full, and the floor is owed in full throughout. In the thinner, chance took the loss to 35 to 39% for three seconds, and the sender skipped a third of its frames to pay for repair.

| On 100 calls | Under 135 kbit/s | Under 145 | Mean of the worst 5 s |
|---|--:|--:|--:|
| As it is | 2 | 12 | 157 |
| The floor is worth 4, for 2.5 | 2 | 13 | 156 |
| It is worth 6 | 6, and one stop | 21 | 154 |
| A queue is dearer only up to 22% loss, for 28 | 9 | 29 | 149 |
| Up to 33% | 1 | 11 | 159 |
| Loss is taken for at most its mean over 2 s | 2 | 8 | 159 |
| The last two | 3 | 10 | 159 |

Sending more makes it worse, and no gain is beyond chance. At 39% loss, 500 kbit/s deliver 305, of which sound and headers take 90. Nothing was kept.
