# A call finds its best path

**Problem.** The population's trouble was all on access links. With the routes to most relays spoiled and one left clean, `2af154d0` has 20 more points of bad seconds
than with clean routes. The design here brings that to 4.6, for an aim of 4. It is behind the feature `legs`, which is off: [what remains](#before-it-is-switched-on) says why.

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
A step of 0 to 45 ms adds 22 ms each way, and with clocks that nobody vouches for both ways count in the bound on a frame's age. We had expected the steps to be taken for queues. On 90 calls of seed 82 the steps cost 6.4 ± 1.5,
and the mean length 6.7 ± 1.6. So `leg` and `clock` were given no rule for steps: what is left is distance, which no path avoids.

## The design

- **Rounds** (`endpoint/survey`). A Probe goes to the home and two other relays in the same instant, so the access link does the same to all. Delay is the difference in three rounds running.
  Loss is McNemar's test on the rounds in which only one was answered. Rate is how far a large Gauge falls behind the Probe, by the relay's clock, and on the way down between two replies. No seat is taken.
- **Pace.** A party's regret is what its leg costs a frame at the plan's prices, beyond a perfect one. With none it sends only the routine probes. Otherwise it spends up to 0.75% of its rate on watching, and sends
  rounds quickly while they hint at something. A bucket holds all of it to 0.8% for a good call and 4% for a poor one. A limit or a ceiling lowers what it wants, and so its regret.
- **One price** (`seat/choose.go`). Each party tells the others its excess delay, loss and thinness for each relay, in bits that `2af154d0` ignores. All price every relay alike. The leader moves the call, and a party
  that has found the way out goes ahead. A large gain is taken on one party's word. A small one waits until all have tried the relay for faults. Going back has a toll, which doubles.
- **The direct path** (`seat/bypass.go`) has no rounds: its media stands for them. It crosses both access links, so it is left when both parties find their own legs to the home better.
- **A policer** (`survey/train.go`) passes any pair. A party whose media has met one sends another relay 28 Gauges at over twice its rate. If they pass, it is the route's. If the media suffers for them, it may be the access link's, and the next train costs twice as much.
- **Over TCP** (`survey/reliable.go`) the media stands for the home's rounds. Another relay must show in nine rounds of ten that the access link is 2.5 times as wide, with no resend.
- **Relief** (`survey/relief.go`). When a move leaves the trouble behind, the party's own two estimators start from what the Gauges showed, or from what the leg carried before.
- **With late feedback** (`seat/blind.go`) no round tells anything for a second or two, so the call flees unmeasured to another region, by the rules of `2af154d0`.
- **A link with no room beyond the floor** gets no round that nothing hints at, and no train.
- **A relay** answers Gauges from a budget of 1% of its capacity, divided by seat, and sheds them before the MAC when it is squeezed or losing media. Loss is judged by Probes alone, so shedding moves nobody.
- **The search in a shortage** is in [its own entry](slow-relays-draw-nobody.md).

## Figures

These are of `263d8454`, on seeds 91 to 93, after tuning on 81 and 82. "Clean" is the same call with clean routes and the feature off, in the same build.

| Cost in points | Calls | All | Throttled | Lossy | Slow | Stepping | Clean routes |
|---|---|---|---|---|---|---|---|
| Must | | 4 | 6 | 6 | 6 | 6 | 0 |
| Seed 91 | 300 | 4.4 ± 0.5 | 6.8 | 3.5 | 3.4 | 3.9 | 0.6 ± 0.3 |
| Seed 92 | 300 | 5.0 ± 0.5 | 6.7 | 4.0 | 4.2 | 5.3 | 0.7 ± 0.3 |
| Seed 93 | 300 | 4.4 ± 0.6 | 4.5 | 3.3 | 4.6 | 5.4 | 0.2 ± 0.3 |
| **Together** | 900 | **4.6 ± 0.3** | **6.0** | 3.6 | 4.0 | 4.9 | **0.5 ± 0.2** |
| Without the calls whose relay also fails | 843 | 3.6 ± 0.3 | | | | | 0.5 |
| `--plain-encoder`, seed 91 | 150 | 4.3 ± 0.6 | 5.5 | 3.0 | 4.1 | 5.1 | 0.1 ± 0.4 |
| Seed 92 | 150 | 5.0 ± 0.8 | 7.1 | 3.9 | 3.7 | 5.6 | 0.5 ± 0.4 |
| Seed 93 | 150 | 5.2 ± 0.9 | 5.8 | 5.8 | 3.1 | 6.0 | 0.5 ± 0.4 |

**The mean and the clean routes miss, and throttled routes are at the limit.** Of the 4.6, one point is calls whose one clean relay also fails, and one is the length that stepping routes add. No choice of path mends either.
Groups cost 6.2, direct pairs and groups 5.9, and calls with UDP blocked 8.2 on 35 calls. A call spends a median of 1.7 s on spoiled routes, and 6 s at the 90th percentile (49 calls, of which none ended on one).
In `faults`' test, exploring takes 0.1% of a good call's bytes, 2 to 2.5% on a thin link, and 5.0% in the first 40 s behind an access link's policer.

| Harder draws: seed 82's calls, changed so | Calls | At `eaccb3e0`'s design | Now | On clean routes, now |
|---|---|---|---|---|
| Throttled by a policer | 104 | 44.4 | 9.6 | |
| UDP blocked | 160 | 13.9 | 7.0 | 0.3 ± 0.6 |
| Feedback 1 to 2 s late from 3 s on, before the blind flight came back | 160 | 6.3 | 4.5 | |

These were tuned on, and taken as each part was added. Our own generator, on new seeds (`sweep --population 180 --seed 6001 --bad-routes`), costs 7.7 for 12.3 on other seeds before: throttled or policed 10.7 for 33,
three troubles in turn 16.5, and one that heals 14.6. The last two did not improve. Each change of route costs 3 to 5 points, and a call that heals spends its spell abroad.

| Each change by itself | Gain |
|---|---|
| Trains | Policed routes: 44.4 to 21.2 |
| The same, also when the leg is rationed, and a train that fails is tried again | 14.3, and then 10.3 |
| Rounds over TCP | UDP blocked: 13.9 to 7.0 |
| Relief | In two traced calls the picture is back in 0.3 s for 2 to 3. We had expected a point from that, but the population gains 0.0 ± 0.2, and we do not know why. |
| A direct path is left only if Probes are spared its queue | Of 119 clean direct pairs, 62 left it. Now 40 do, most of them to follow a plan that left by itself, and only for as long. Their bad seconds on that seed did not change. Direct calls' clean cost is 0.3 ± 0.6 on the new seeds. |
| Rounds from before a relay was left do not bring the call back | Two slow spells in turn, 12 seeds: 13.1% of bad seconds to 8.1% |
| The blind flight | A spoiled region with late feedback: 50% of bad seconds and late failovers, to no worse than with the feature off |
| No rounds on a thin link that is lossy | 242 calls with a cliff: 5.5% to 5.3%, and 5.0% with the feature off. Promises broke in 6, 5 and 2 of them, which needs a larger sample. |

### With real processes

`harborline lab` on `internal/proving/faults/testdata/routes`, with a build in which the feature is the default: one run each, on four busy cores. Routes spoil at 8 s and at 20 s.

| Route | Bad seconds, off | On | On: moved at |
|---|---|---|---|
| Throttled | 40% | 10% | 9.5 and 21.6 s |
| Lossy | 3%, and never moved | 0% | 21.1 s |
| Slow | 3% | 13%, before the mend of old rounds | 8.2 and 20.4 s |
| Stepping | 3% | 0% | Never |
| Policed | 100% | 0%, in three runs | 1.8 and 1.9 s; one began on the clean relay |
| Throttled, between two Chromium pages | Not run | Their target was back from 450 to over 1,500 kbit/s within 4 s. The encoder made only 830, so all counts as mush. | 9.9 and 23.1 s |

This found that **real relays offered neither `Legs` nor `feature.Default`,** so the switch would have changed nothing outside the simulator. They now answer Gauges.

### The first design

It was tuned on seeds 77 and 78. These are of `eaccb3e0`, on seeds 79 and 80, which were first run when it was done.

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
| Survey rounds made of Pings while Probes are held back | It passed the test that was in the way. But a sign of life may only tell alive from dead, so it was taken out unmeasured. |
| A round at once for any long queue, rounds twice as fast, and three Gauges for four | Throttled 5.5 for 5.5, and slow 3.3 for 3.3 |
| Taking a direct path to be wider by three times its spread | Clean direct calls 1.2 for 1.4, and those with bad routes 1.4 worse |
| No rounds at all that nothing prompts | Clean routes 0.3 ± 0.2 for 0.5 ± 0.2, which is within chance. It would leave a quiet fault unseen. |
| One train for each relay, and none for ten minutes once the media had suffered | Loss comes and goes behind any policer, so calls gave up before they had tried the clean relay, or after it had failed once by chance. |

Only the first version that worked is on main, as `48a6c028`. The others were changes of a few lines, and were not kept.

## Before it is switched on

1. **Half a point on clean routes.** No one cause is left that 900 calls can show. Gauges are already charged to the uplink's estimator, but their echoes not to the downlink's.
2. **Tests with the feature on.** The long tests were run with `Legs` in `feature.Default`. Those of `route`, `faults`, `sweep` and the rest of `endpoint` pass (the last two at `f4deb702`), as do most others. These do not:
   - `fleet`: `TestAFleetIsCalmBehindALimitThatSparesSomeParties` drops 5% in one window of four, for 1%, and did so in two builds. `TestTwentyThreeCallsFailOverOntoTwentyFourSeats` has one call of 200 resume in 2.0 s. Neither is traced.
   - `sim`, on links of 56 to 140 kbit/s: `TestADeepBucketMisleadsOnlyOneTrial`, `TestAPictureComesBackWhenALinkBehindADeepBucketWidens` and `TestSoundIsThinnedOnlyAsFarAsTheLinkNeeds`. Each passed in an earlier build.
     A bucket makes such a link read wide, so it may be explored. Calling it thin while the picture is paused only changed which cases fail.
   - `promises` was run whole only at `f4deb702`. Three tests with late feedback failed, and pass in a later build: `TestAPolicerThatOnePathHasFoundHoldsForTheOther`, `TestAThinCallWithLateFeedbackSoonLeavesADirectPathThatIsCut`
     and `TestAPictureIsSharpSoonAfterItsLinkWidens`. They, `TestAGuessDoesNotDrawACallFromAPathThatServesWhateverChanceDoes` and `sim`'s `TestAnInitialWindowSavesTheSoundOfTheFirstSeconds` come and go from build to build.
   - The marks of WF1 and T3x stopped showing in some builds.
3. The prices in `survey/price.go` repeat the plan's. Give them one owner. Add `--bad-routes` calls to `scripts/gate`, which says nothing while the feature is off.
4. With late feedback a policed route gets no train, and is kept. A policer with a bucket of over about 15 kB passes a train, and costs one move for nothing.

**The switch** adds `Legs` to `feature.Default`, and deletes:

- all of `seat/rules.go`, `lossCost` and `suspectFor`, and the branches for `explorer == nil`. The bursts of `probe.go` and `seat/blind.go` stay, for late feedback;
- `scouts` and its constants in `send/paths.go`, once no party of `2af154d0` need be served. Such a peer never says that a relay would be better.

`route`'s tests give each party its features themselves, so add `feature.Default` in `world.join`.
A page's direct lane needs no new rule: it is a direct path, which `bypass.go` leaves and the plan's toll prefers. The check before a call is [its own entry](check-before-a-call.md).
