# A rig that can answer at full size

**Problem.** [The first run at full size](full-size.md) was void by our own rule, and could not say whether the stalls of 41% of the other calls were the product's or the rig's.
Its shims took as much CPU as the relays, any process that fell 100 ms behind voided all of it, and a thin call cost a relay nothing, so squeezing would only have been more seats.

## Decision

- **Each relay takes the bundles itself** (`relay --in-scenario`). It is the real server, with its housekeeping, health and publishing, and a card for bundles beside its port. The shim is deleted.
- **A beat carries the weight of the media that it stands for,** by the ceiling that its sender has heard. The card adds those up for each copy that the relay sends, and loses what would need more than 1.25 times the declared capacity. The simulator has the same weights.
- **A slow relay is part of the test.** `--slow` stops a relay's process for 0.1 to 0.5 s and lets it run for 0.1 to 0.3, from before the ramp. Its lateness voids nothing.
- **Only a generator's lateness sets a wait aside:** if it was over 100 ms behind between 0.5 s before the wait began and 1.5 s after. How long the wait took has no say. The table shows how many of those were late, and over a tenth voids the run. So does a late gap or set-up that is set aside while over a tenth of the generators are.
- **Nine parties in ten are pages** toward the coordinators, which may be several cells, and all may be calm.
- **The judge prints the three tables:** each phase beside its limit, each role's cores, and why the last were last. It has two more goals: packets 3 s after a fault, and new seats in a calm minute.

| Option | Verdict |
|---|---|
| The shim, with fewer system calls | Segmentation needs one source for a batch, and each party has its own. Each packet would still cross the kernel twice. |
| Set aside a whole generator that was ever behind | Only 21 of 60 stayed within 100 ms for half a minute of the first run, so nearly every run would be void. |
| Leave a generator's late time unscored, as a party's stall is | A failover's clock would start after it, which flatters. |
| The weight in the beat's own bytes | It would redraw every simulated fleet. It is in the bundle's header. |
| Start the ramp from prepared tickets | Those calls would not be in the roster, whose size is part of the question. Cells shorten the ramp instead. |
| Cheaper thin calls | Not built. Half of a generator's time is the product's router, waiting for memory, and the largest single function has 4%. With room for bursts they take 640 cores at full size, which a short ramp makes affordable. |

## What failed

**Pages that are not calm swamp the rig before the coordinators.** With nine in ten as pages and no digests, 1,875 calls put two generators 28 s behind, on a busy machine: each page holds a watch over TLS. With `--features calm`, one generator played 1,500 on 1.8 cores.

With no relay up, by our own mistake, 4,400 waiting parties sent 2,500 to 4,500 Hellos a second for as long as that lasted.

Our first test of setting aside a slow relay began to starve it at 0 s, and so counted its calls' one move as restlessness: 70 new seats a minute for 100 calls. Starved from before the ramp, it was 3.7 and 5.1.

## The question for borrowed machines

One machine plays about 15,000 calls. It cannot show what a full relay, a generator and a cell each cost on machines of their own, nor whether cells, digests and squeezing hold together at 300,000.
An eighth of the fleet answers the first, and sizes the second.

## An eighth, with too few generators

At `48e9b068`: 37,500 calls on ten relays, one of them slow, with one cell of three coordinators 70 to 130 ms apart, and six generators. All had 8 cores. It took 10 core-hours, and **is void.**

| | Cores |
|---|--:|
| A relay with 4,500 thin calls, where a relay and its share of a shim had taken 1.8 with 3,750 | **0.42** |
| A coordinator, at 134 new calls a second, each with about 25 Hellos. The hosts stole 1.4 more from the median one, and 3.9 from the worst. | 2.7 |
| A generator with 6,250 calls | 5.3 to 6.3, and 60 to 200 ms behind when calm |

**We had guessed that 6,250 calls would fit a generator.** Four of the six collapsed, at least one before the cut. A party that is late with its digests goes back to watching, its handshakes make the generator later still, and that never ended.
A fixed limit on the generator's heap made it worse: on one machine, such a burst had the collector take 58% of the CPU. It now has a ballast and no limit. Give a generator 3,750 calls.
Of the 3,060 thin calls that the two others had in the lost region, 7 were late, though their generators were 200 to 500 ms behind.

The digests' signatures are 14% of a generator, and the routers' polls 44%. Skipping polls while every peer is heard would save a quarter, and make the routers' own timers late.

## A quarter, on one cell

**The question:** does a cell of three carry its share of the whole, which is 75,000 calls and 268 new ones a second? **It does not, and once jammed it stayed so.** The run is void for the relays' part.

At `f70ac2ca`: 20 relays on five machines, two of the relays starved, and 22 generators with 3,400 calls each. The coordinators were 70 to 130 ms apart, with 16,000 places each. It took 26 core-hours.
One member was cut off with Virginia from 16 to 39 s. The hosts stole 0.5 to 1.7 cores from the median relays' machine and generator, and up to 5 from the worst.

| Phase, in s | Count | Limit | Half | 90% | 99% | Last | Over 1.5 s | Set aside; late of those |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| Virginia is cut off: thin calls resume | 6,272 | 0.70 | 0.85 | 1.29 | 1.78 | 8.93 | 5.5% | 13,307; 2,031 |
| Paced and whole calls resume | 49 | 0.20 | 0.32 | 0.59 | 0.84 | 0.84 | 0 | 111; 5 |
| Warsaw turns slow: thin calls resume | 6,425 | 0.70 | 0.81 | 1.03 | 3.04 | 5.59 | 1.8% | 3,542; 620 |
| The longest gap of a call that was not hit | 44,020 | 0.16 | 0.38 | 1.07 | 1.46 | 2.96 | 0.12% | 9,860; 9,860 |
| A new call is set up | 15,546 | 0.20 | 20 | 60 | 73 | 85 | **85%** | 10,133; 9,416 |
| A report is stored | 23,211 | 0.15 | 4.7 | 11 | 23 | 40 | 68% | 39,616 never were |

| Cores of 8, the median | Its process | The machine: computing | In the kernel | Stolen | Idle |
|---|--:|--:|--:|--:|--:|
| A relay, of four on its machine, when calm | 0.69 | 1.4 | 1.3 | 0.8 | 4.1 |
| A coordinator, in the first 15 s | 3.7 | 2.9 | 2.1 | 0.4 | 2.6 |
| The same, jammed | 2.2 | 1.4 | 2.1 | 0.5 | 3.8 |
| A generator, when calm | 4.2 | 3.4 | 1.0 | 1.1 | 2.3 |

No acknowledged report was lost or doubled, no webhook was missing, no relay passed its second capacity, and no call was dropped untold. Calls under way went on through the jam.

**The cell.** It took the ramp, 555 calls a second over shared connections, with no failure. With whole lives, connections began to fail by 9 s, before any fault and with 2.6 cores idle. So it was not short of CPU.
From 60 s until the end at 130 it answered **no Hello and no report,** with all three members up. Clients failed 25,000 connections a second, and were hardly ever told to come back.
The cause is not traced. Each generator had 20,000 sockets open, so the load's dials outlive their requests, which a browser bounds at six. A full listener frees a place only after 5 s, and those may all have gone to such dials. And all came from 22 addresses.

**The relays.** 17 of the 20 fell over 100 ms behind at some time, though only two were meant to, and 39% of the generators' time was set aside. So these machines cannot hold the rig to 100 ms when their hosts are busy.

### Before the run at full size

1. Trace the jam on one machine, with `--connections` scaled down. Bound the load's dials as a browser does first, so that what is left is the product's.
2. Bundles grow with generators times relays. With 88 generators, a relay takes and sends 17,600 a second, so put at most two on a machine, or send them each 10 ms.
3. Start more machines than are needed, measure what is stolen from each, and give the generators the best.
4. A long gap is set aside by its own time, and a short one has none. So the row of gaps flatters whenever much is set aside: read it with its last column.
