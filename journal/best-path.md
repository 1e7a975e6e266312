# A call finds its best path

**Problem.** The population's trouble was all on access links. With the routes to most relays spoiled and one left clean, `2af154d0` has 20 more points of bad seconds
than with clean routes. The design here brings that to about 5. It is behind the feature `legs`, which is off: [what remains](#before-it-is-switched-on) says why.

All figures are simulated, with 2 ms of jitter, on the outside population (`--bad-routes`) unless they say otherwise. "Cost" is a call's avoidable bad seconds less those
of the same call with clean routes under `2af154d0`, so it includes whatever exploring costs. ± is one standard error.

## Why calls stayed

The 132 calls of seed 77 whose routes were throttled, lossy or slow. Each cell has the calls, and the points that they cost the mean of all 160.

| What the call did | Throttled | Lossy | Slow |
|---|---|---|---|
| Was never on a spoiled route, or left within 5 s | 18; 0.2 | 19; 0.0 | 23; 0.4 |
| Reached the clean relay, but late | 11; 2.9 | 15; 2.4 | 13; 2.5 |
| Stayed on one spoiled relay | 7; 1.7 | 3; 1.1 | 4; 1.8 |
| Went among spoiled relays: of three near ones; of two | 7; 2.5 and 2; 1.2 | 3; 0.5 | 2; 0.7 |
| Stayed on a spoiled direct path | 3; 0.9 | 2; 0.7 | 0 |

The counts are from the records. The causes are from reading the rules beside them:

1. **Nothing measured a rate.** A probe is 49 bytes, and the sender keeps one estimate of a leg for all relays. So a thin route was a thin access link.
2. **Only two standbys were candidates,** and they had to be in different regions. Of three near relays one was never compared: 12 of the 14 calls that went among spoiled ones had three.
3. **Loss took too long to show.** One probe in 2 s, averaged over a dozen, must pass 15%. The median call needed 33 s.
4. **The rules for haste led abroad,** unmeasured, and then shunned the whole region with its clean relay for 15 to 30 s.
5. **A direct path** was compared with the home only, for 1.5 s, after 10, 20 and 40 s.

**Stepping routes are not a matter of paths.** They cost 6.5 ± 2.0 on 28 calls. The same calls with each route held at its *mean* length cost 5.8 ± 1.8.
A step of 0 to 45 ms adds 22 ms each way, and with clocks that nobody vouches for both ways count in the bound on a frame's age. We had expected the steps to be taken for queues. That is at most a point.

## The design

- **Rounds** (`endpoint/survey`). A Probe goes to the home and two other relays in the same instant, so the access link does the same to all. Delay is the difference in three rounds running.
  Loss is McNemar's test on the rounds in which only one was answered. Rate is how far a large Gauge falls behind the Probe, by the relay's clock, and on the way down between two replies. No seat is taken.
- **Pace.** A party's regret is what its leg costs a frame at the plan's prices, beyond a perfect one. With none it sends only the routine probes. Otherwise it spends up to 0.75% of its rate on watching, and sends
  rounds quickly while they hint at something. A bucket holds all of it to 0.8% for a good call and 4% for a poor one. A limit or a ceiling lowers what it wants, and so its regret.
- **One price** (`seat/choose.go`). Each party tells the others its excess delay, loss and thinness for each relay, in bits that `2af154d0` ignores. All price every relay alike. The leader moves the call, and a party
  that has found the way out goes ahead. A large gain is taken on one party's word. A small one waits until all have tried the relay for faults. Going back has a toll, which doubles.
- **The direct path** (`seat/bypass.go`) has no rounds: its media stands for them. It crosses both access links, so it is left when both parties find their own legs to the home better.
- **A relay** answers Gauges from a budget of 1% of its capacity, divided by seat, and sheds them before the MAC when it is squeezed or losing media. Loss is judged by Probes alone, so shedding moves nobody.
- **The search in a shortage** is in [its own entry](slow-relays-draw-nobody.md).

## Figures

The design was tuned on seeds 77 and 78. These are of `eaccb3e0`, on seeds 79 and 80, which were first run when it was done.

| Cost in points | Calls | All | Throttled | Lossy | Slow | Stepping | Time on a spoiled route, median | Never left |
|---|---|---|---|---|---|---|---|---|
| Seed 79, off | 300 | 17.9 ± 1.5 | 32.6 | 20.4 | 13.6 | 4.4 | 36 s | 64 of 135 |
| **On** | 300 | **5.1 ± 0.6** | 8.1 | 5.1 | 2.8 | 4.7 | **2.1 s** | 11 of 133 |
| On, without the calls whose relay also fails | 281 | 3.5 ± 0.3 | 4.5 | 2.4 | 2.5 | 4.7 | | |
| Seed 80, `--plain-encoder`, off | 150 | 21.0 ± 2.1 | 29.9 | 26.1 | 16.8 | 6.8 | Over a minute | 38 of 76 |
| On | 150 | 5.5 ± 0.9 | 5.4 | 6.3 | 4.4 | 6.1 | 2.2 s | 6 of 73 |

The aim was 4 in all and 6 for each kind. One call in twenty also has its relay killed or degraded. That is now nearly always the clean one, and no path is left. Off, those 281 calls cost 17.0.

**On clean routes it costs 1.0 ± 0.3 points,** and 0.7 ± 0.2 on seed 78. Half is in the sixth of calls that move. Exploring is 0.4% of what a good call sends, and 2.6% on a thin link: 1.7% and 5.2% at the 95th percentile.

| Each part by itself: seed 79 without it | Bad routes | Throttled | Lossy | Slow | Clean routes |
|---|---|---|---|---|---|
| Nothing left out | 5.1 | 8.1 | 5.1 | 2.8 | 1.0 |
| Gauges | 9.3 | 24.5 | 5.0 | 2.5 | 0.5 |
| Quick rounds after a hint | 10.4 | 27.4 | 4.7 | 3.4 | |
| Leaving the direct path | 7.0 | 11.5 | 6.2 | 5.3 | 0.9 |
| Rounds that nothing prompts | 5.4 | 9.1 | 5.0 | 2.8 | 0.6, and half the bytes |
| Relays that get no routine probes | 5.1 | 8.2 | 4.8 | 2.4 | |

The last gains nothing here, since routine probes already go round three near relays. They were only never candidates.

Our own generator (`sweep --population 180 --seed 5001 --bad-routes`) is harder:

| | All | Throttled by a queue | By a policer | Lossy | Slow | Stepping | In turn | Healing |
|---|---|---|---|---|---|---|---|---|
| Off | 26.6 | 34.8 | 61.1 | 17.6 | 23.6 | 7.8 | 47.0 | 13.9 |
| On | 12.2 | 7.7 | **60.2** | 3.2 | 4.7 | 6.8 | 16.6 | 8.9 |

## What failed

| Tried | Seen |
|---|---|
| A rate from the round trip of the pair | The home's media came between the replies, and a far relay's met none. Clean calls moved abroad: +1.4 ± 0.5 points. |
| One large reply, and only samples with nothing in between | A throttled downlink is full, so those are the samples that matter. The relay now sends its own pair, and what came between is subtracted. |
| Relays in random order, and three rounds agreeing, or all but one of five (`48a6c028`) | 0.34 moves in each clean call, and +1.2 ± 0.2. A fifth of pairs arrive together, and the first in a round oftenest. |
| The home's best round against the other's median | 0.50 moves. We had believed that noise only ever parts a pair. |
| **The home first, and four rounds that all agree** | 0.07 to 0.12 moves. Every bias now favours staying. |
| One rate for both directions | A route of 800 kbit/s went unseen behind an uplink of 600. By direction, throttled calls went from 11.0 to 9.8. |
| Holding a seat open beside any poor direct path, and leaving it to the sender | 19 direct pairs still cost 16 points. The sender lends the relayed path the direct one's legs, so it sees no gain. The router now unlists the direct path. |
| Dropping the estimator's proof of a thin rate after a move | 10.9 for 11.0. It still takes about 3 s to climb back, for some other reason. |
| Crediting a delay only while the other relay's replies kept coming | A slow route was capped at 50 ms for seconds. Any packet now shows that the link has not stalled. |

Only the first version that worked is on main, as `48a6c028`. The others were changes of a few lines to `survey/rate.go` and `compare.go`, and were not kept.

## Before it is switched on

1. **The point on clean routes.** Try first without the rounds that nothing prompts. Then charge Gauges to the uplink's estimator, which does not know of them.
2. **A policed route is not seen at all.** A pair passes in the bucket, and `Fare` takes `Level` and not `Policer`. It needs a train longer than the bucket, sent to the other relay only, or a trial move with an estimator that forgets the policer.
   Shapers with a bucket are likely to hide the same way, so the lab's `tbf` may not confirm the throttled kind.
3. **The climb after a move** takes about 3 s of mush. The estimator should be told that the leg's trouble was the route's, and the rate that the Gauges showed.
4. **Over TLS only the shortest round trips count,** so loss and rate go unseen. Pages were not tried, nor real processes.
5. **Tests with the feature on.** The long tests of `route` and `faults` were run so, and no others. These fail:
   `TestAStrandedCallFindsTheSeatThatComesFree` ([why](slow-relays-draw-nobody.md#still-open)); one seed of `TestAGroupThatFailedOverInTwoHalvesComesTogetherAgain`, which keeps two seats, not traced;
   and `TestACallInWhichNothingPlaysAsksAgainUntilAStandbyIsPrompt`, which holds probes back for a minute and expects Pings to choose the relay. The survey measures nothing by Pings, since late feedback does not hold them.
   With feedback 1 to 2 s late it leaves a bad route within 15 s, where the old rules fled a lossy relay unmeasured. Check the fleets' late failovers for that. The mark of WF1 stops showing.
6. The prices in `survey/price.go` repeat the plan's. Give them one owner. Add `--bad-routes` calls to `scripts/gate`.

**The switch** adds `Legs` to `feature.Default`, and deletes:

- all of `seat/rules.go`; the bursts of `probe.go` (`burst`, `bursted`, `lateRounds`, `suspectFor` and `lossCost`) and their part of `roundDue`; `Link.lagged`; the branches for `explorer == nil`;
- `scouts` and its constants in `send/paths.go`, once no party of `2af154d0` need be served. Such a peer never says that a relay would be better.

A page's direct lane needs no new rule: it is a direct path, which `bypass.go` leaves and the plan's toll prefers. `check()` can use Gauges with `Echo`.
