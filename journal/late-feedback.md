# A sender that hears of its link two seconds late

*This describes the first sender (`008c406`). Its design was replaced: see [legs](legs.md) and [one-objective](one-objective.md).*

All **simulated**. **Problem.** In `herd`, one hit whole call in ten stalled for over 1.5 s, and so did one in ten with no trouble at any relay.
The guess was that a blind sender buries a falling 4G link, and should simply send less. That was a third of it.

We ran two kinds of call, tuned on one seed and confirmed on another:

- *Single calls* on the fleet's three access links, with feedback 1 to 2 s late from 5 s on.
- *The short herd*: `fleet/herd` with the fault at 4 s and the end at 13 s, and `--scale 0.01 --whole 2000 --whole-in asia-south`. About 310 whole calls are hit.

## Sending less all the time does not pay

| A link that wavers is sent at most | avoidable bad seconds, fleet's 4G | time frozen | other recordings |
|---|---|---|---|
| 0.7 of its room, or 1,400 kbit/s (kept) | 11.4% | 6.9% | 24.5% |
| 0.6, or 1,150 | 14.1% | 5.1% | 32.1% |
| 0.55, or 1,080 | 18.8% | 3.7% | 39.9% |

Each freeze that is saved comes back as more than a second of mush. Only about 300 kbit/s rides out a fall from 2,500 to 500 unseen, and that is mush all call long.
Pulling the forecast toward the link's usual rate, up or down, and believing less of the replayed queue, did not help the fleet's links either.
So **a blind sender still stalls when its link falls**, as often as before. None of these was committed.

## What did

| Cause | Fix | Effect |
|---|---|---|
| A spoiled relay's 150 ms and 20% loss were reported a second after we had left it, and taken for a queue on our own link. Even fibre then sent only audio. | Learn nothing of the access links from a relay that the call has fled (`send/shake.go`). | Bad seconds of a hit call, 5.4 to 4.6 |
| The failover's gap and an unseen fall ran into one. | For 1.2 s from the first sign of a relay's fault, while feedback is late, a link that wavers gets a quarter of its room (`plan/held.go`). | Calls over 1.5 s, 33 to 18 |
| On a lossy link, one loss beyond repair froze the picture until the report came. | One frame in eight leans only on what is known to have arrived. | 2% loss in bursts: 10.1% bad seconds to 3.7%, for 4% of the bitrate |
| A group shared out all that nobody needed. | Only 0.35 of it, while a link wavers unseen. | 4G groups: frozen 22.9% to 19.9%. Their bad seconds stay at 57%. |
| A dip that was two seconds old was taken to have lasted, and the new path waited for a queue that had gone. | Its rate counts for half. | 300 failovers: frozen 9.0% to about 8.2% |

On the fresh seeds, `ae7ea62` against `adc95fa`:

| | before | after |
|---|---|---|
| The short herd: calls that stall for over 1.5 s, of 305; bad seconds of each | 32; 5.5 | 15; 4.8 |
| 300 single calls with a 4G party, whose relay is killed: failover broken | 46 | 27 |
| the same: avoidable bad seconds | 31.9% | **36.2%** |
| `sweep --faults 300 --seed 7001`: avoidable bad seconds | 3.19% | **3.36%** |

The caution costs about half a second of mush for each failover. We chose the promise.

## What failed

- **Assuming 20% loss as soon as incoming media has holes.** It saved a tenth of a second on fibre, and its repair buried more 4G links: 19 late calls against 14.
- **Staying careful until the new path's first report.** No fewer late calls, and 0.4 more bad seconds.
- **The same caution when feedback is prompt.** No change in `region-loss`.
- **No surplus at all in groups.** Other senders make any downlink seem to waver, and groups on DSL went from 7.5% bad seconds to 19.9%.
- **Caution for a whole group as soon as one peer's media has holes:** 20 late calls against 23 in two seeds, which is noise.

## What is left

Most of the calls that are still late are groups in which a downlink, shared by two or three senders, is dark by the score's definition.
In the rest a link had fallen before the relay failed. If it is a party's downlink, that party hears of the relay's death only when the queue has drained.

## The fleet's checker is stricter than the judge

For a single call the promise covers a relay that is killed, paused or cut off, and a stream is excused if a second of the 1.5 s is dark.
The fleet's checker has only `failover_ms`. So it excuses no dark link, and it holds `herd`'s *degraded* relays to the promise too. It also ignores audio, which the judge does not.
In a short `region-loss` it called 7 of 428 whole calls late. The outside judge, given the same calls' records, called 1 late. The other 6 were late only on dark streams.

## Whole calls still pay for the distance

`fleet/herd` at `--scale 0.04 --whole 1000 --whole-in asia-south`, against the same calls with late feedback and no event:

| Bad seconds of each hit whole call, in about 90 s | no event | `herd` |
|---|---|---|
| `--seed 2`, at `ae7ea62` | 11.9 | 18.8 |
| `--seed 3`, at `113c3a8` | 11.4 | 18.0 |

That is 7 points, where the fleet as a whole must stay within 3. The flight now costs under 2 s of it. Most of the rest comes after feedback is prompt again:
a lossy or wavering link does worse through a relay that is 110 to 200 ms away, and only a fifth of the calls are home 30 s after the region heals. Fibre loses nothing after the flight.

One fault was found too late to fix. In `fleet/region-loss` at `113c3a8`, with `--scale 0.04 --whole 1000 --whole-in na-east --seed 3`, call `c9856` has three parties.
Just after its failover, one sender gives a downlink of 8 Mbit/s only audio for 2 s.
