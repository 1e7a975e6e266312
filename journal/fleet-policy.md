# Where 66,000 calls go at once

Every figure here is **simulated**, one seed each, on the three outside fleet scenarios unless one is named.
Real processes are in [fleet-real.md](fleet-real.md).

    harborline sim SCENARIO --out DIR [--scale F] [--whole N] [--policy least-loaded] [--no-events]

## The policy

- A call ranks relays by a rendezvous hash weighted by free seats and health (`internal/protocol/table`).
- Its short list has three relays at home and the best of every other region. The *near ring* is the nearest
  regions that together could seat the whole home region, with 5% and 2.5 standard deviations to spare.
- A new call that its region cannot seat goes to the nearest region with room. A failover spreads over the ring.
- In a fleet with few spare seats, a search asks before it joins, and holds one standby seat at a time.

## Results

These are superseded: [fleet-storm](fleet-storm.md) has the later work, and [results.md](results-to-833328a.md#the-fleet) its figures.

All three at full scale, on a machine busy with other work: `herd` at `3b101c2`, and the others at `113dd09`, which changes only
the gateway. **`region-loss` and `herd` both fail the check**, on failover alone.

| | figure | must | aim |
|---|---|---|---|
| A relay over capacity, or a call dropped unannounced | never | never | |
| `region-loss`, failover p50/p99/max, 65,946 fluid calls | 453 / 848 / **1,544** ms; 4 over 1.5 s | 1.5 s | 600 ms |
| the same, 38 whole calls, p50/max | 628 / **3,541** ms; 1 over 1.5 s | 1.5 s | 600 ms |
| the same, hit calls refused; moves p99 (out and home) | 2.7%; 2 | ; 2 | ; 1 |
| `herd`, 47,777 hit calls: refused; moves p99 (out and home) | 1.09%; 2 | 5%; 2 | 0.5%; 1 |
| `herd`, bad seconds of hit calls over the rest | 2.78 points; **4.1** for the 26 whole ones | 3 | 1 |
| `herd`, hit calls that stalled for over 1.5 s | **10 of 26** whole, to 7,197 ms; **2** of 47,751 fluid, to 5,508 ms | | |
| Calls not hit: all their bad seconds, which bounds the rise | `herd` 0.23%, `region-loss` 0.02% | 1 point | 0.1 |
| `surge`, set-up p99 | 1,171 ms | 1.5 s | 500 ms |
| Reports acknowledged, and listed exactly once | all | all | |
| `region-loss`: wall time, core-minutes, memory | **701 s** on about 8 cores, 90, 13.9 GB | 10 min, 16 GB | |
| `herd`: the same | **780 s** on about 7 cores, 87, 13.9 GB | 10 min, 16 GB | |
| `surge`: the same | 249 s on 10 cores, 35, 12.5 GB | 10 min, 16 GB | |

**Missed, or not shown:**

- `region-loss` misses 1.5 s for 5 calls in 65,984, as many as before the floor described below, and the slowest is slower (it was 2,377 ms).
  The four fluid ones were each refused 2 to 10 times, and miss by 44 ms at most. The whole one has four parties, was never refused, and was not traced.
  Its set-up p99 is 1,920 ms. `--scale 0.01` broke failover in two seeds of three before the floor, and has not been run since.
- `herd` degrades its relays and does not kill them, but the checker holds its hit calls to 1.5 s all the same. The twelve were not traced.
- Ten minutes is not shown on this code. An earlier `region-loss` took 263 s with 32 cores to itself, for the same 89 core-minutes. `herd` has never been timed so.
- Earlier runs marked 259 calls in `region-loss` and 22 in `surge` as dropped. That was the model's doing: a parked call (below)
  sent one beat in 3 s, so one loss at a swamped relay cost it its seat. Now that it repeats a lost beat, no run marks any.
- `surge` has 44 calls that were never seated. None was refused: all are in the region that hangs up, and ended within 720 ms of dialling.
- The model's coordinators queue Hellos but never refuse them, so it says nothing of [the turnstile](fleet-real.md#hellos-go-last).
- Whole calls agree with fluid ones only roughly: they resume 200 ms later at the median. On these access links they have
  14 to 16% bad seconds with no fault, which fluid calls do not model. In a 60-call copy of `herd`, 28 whole calls
  that were hit had 7.8 points more than the rest over 40 s, against 4.8 for fluid ones, and 8 stalled for over 1.5 s.

**The control.** With the least loaded relay by a table 2 s old, `herd` at 0.05 stampedes: 54.8% of hit calls
are refused, and they have 11.7% bad seconds, against 0.62% and 3.2% for the same code with our ranking.

**Overload.** `scenarios/fleet/overload.yaml` at 0.1: the 2,040 calls that were seated had no bad second. All 793
that found no seat were refused; for those of the surge, first 138 ms after dialling at the median and 369 ms at worst.
They then retry too hard: about 55,000 Joins a second between them.

**Messages a second.** The table costs 480 (80 relays, three coordinators, twice a second) at every scale. At 300,000
calls parties send 1.9 to 2.0 million probes and 1.0 to 1.1 million pings, counted on the whole calls and scaled up: under 3 probes for
each party, whatever the number of relays. So 30,000 calls would send a tenth; that was not run apart.

## What was tried

`region-loss`, at scales of 0.02 to 0.03:

| | hit calls refused | slowest failover |
|---|---|---|
| A search takes another standby seat every 300 ms | 72% | 4,298 ms |
| Only after a seat has proved fruitless | 7.4% | 1,511 ms |
| Wait for the ranked standby, not the first to answer; probe all after a refusal | 5.0% | 1,318 ms |
| Ask every relay where the peer is, in place of a second seat | 2.8% | 1,318 ms |
| One Join at a time after a refusal (not kept) | 4.8%, from 4.8% | 1,355 ms |

`9abbd59` still takes second seats; `a87f0e8` asks where the peer is.

The wrong guess was that the ranking was the whole problem. It spread first choices well from the start; the cascade came
from second and third seats, in a fleet with 1.3 free seats for each call that needs one.

`herd`, at 0.02 to 0.05, with probe replies 1 to 2 s late:

| | bad seconds of hit calls |
|---|---|
| A burst of probes after a stall, comparing the relays' own clocks | 7.1% |
| Leave unmeasured if incoming media has been ragged since the stall, and shun the whole region | 3.2 to 3.4% |
| Any party may set off, not only the one that leads | 2.9% |

Timing pings would be quicker still, and was rejected: a sign of life may only tell alive from dead.

## Why whole calls were slow

At `--scale 0.01`, seeds 2 and 3 each had one whole call over 1.5 s, and both were traced.

- **3,788 ms, and our fault.** Both parties had picked the same relay within 0.7 s. But one's 4G uplink fell to about 700 kbit/s
  just as its relay died, and with no feedback it went on choosing 600 to 1,250. Its own queue then held up the packets that open a path, and made every frame late.
- **2,615 ms, and the link's.** The receiver's downlink trace is at or near nothing for most of two seconds after the fault.
  The checker does not excuse that, and was left as it is.

So a sender now holds the floor while its relay is in doubt and the peer has been silent for 250 ms, and until the next relay's path opens
(`internal/endpoint/send/adrift.go`). Holding it only at the second stage was built too, but its run was cut short.

| one run each | before | after |
|---|---|---|
| 158 whole calls hit in a 10 s copy of `region-loss` at 0.01: over 1.5 s; the slowest | 11; 3,895 ms | 5; 4,800 ms |
| `calls/`, two seeds: avoidable bad seconds, mean and worst 5% | 2.42%, 10.34% | 2.13%, 8.62% |
| `link/` and `recorded/`: the same | 2.64%, 32.14% | 2.64%, 32.14% |
| `sweep --chaos 150`: calls that break failover | 14 | 14, not all the same ones |

The five that are left were not traced. The 2,377 ms call of the first full run was not traced either.

## The model

Every party is the product's router, trading signed packets with the product's relays and desks. Small beats stand for
media, and pass through each relay's queue, so a swamped relay loses and delays them. A calm call *rests*, with its routers'
clocks stopped, and is woken 4.5 s before an event that will hit it. One that rests on a relay that no event touches is *parked*, without routers.

So fluid bad seconds count only what the fleet does to a call. Resting calls raise no false alarms, whereas 40 whole calls
on these links took about three extra seats each in 45 s. The store is a rate and an election pause, so the
simulator says nothing about reports that the real runs do not say better. A coordinator is assumed to have 16 cores.
