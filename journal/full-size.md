# The main job at full size, and where its time goes

**300,000 calls have now run on 80 real relays, and the loss of a region broke the promise of failover.** 47% of the thin calls that it hit resumed late, and 22% of those that beat as often as real media.
The fleet ran out of healthy seats, which the simulator confirms. The trouble also spread to other calls, which it does not confirm, and which may be the rig's doing.
**Nor can the coordinators carry that many.** Unchanged, they served 75,000 calls, and jammed on the way to 300,000. No run lost or doubled an acknowledged report, where that was checked, and no relay held more than it declared.

All is of `2af154d0`, on virtual machines of up to 8 cores, one run each, for 486 core-hours. Traffic went through tunnels that used the machines' own cores, and each process could have 20,000 files.
Hosts took a median of 0.6 cores from a machine of 8, and over 5 from the worst. Processors differ by up to two times.

It follows [the runs of up to 100,000 calls](300000-calls.md).

## 1. The relays lose a region

40 machines had two relays and a shim each, 60 played the calls, five were coordinators and one judged. [visits.yaml](full-size/visits.yaml) ran by `scripts/fleet`, with `--ramp 360 --paced 0.01 --whole 60`.
It needed two trial changes: *one goroutine*, which does all the work under a coordinator's lock in batches, and *silent parties*, which say nothing to the coordinators once their call is up. So this run says nothing of their load.

| Phase | Limit | Half | 90% | 99% | Last | Over 1.5 s |
|---|--:|--:|--:|--:|--:|--:|
| Virginia is cut off, with one coordinator: 56,048 thin calls resume, s | 0.7 | 1.26 | 12.5 | 19.3 | 28.9 | **47%** |
| The 502 that beat as often as real media | 0.2 | 0.47 | 3.5 | 13.5 | 23.8 | 22% |
| Warsaw turns slow: 42,674 thin calls resume | 0.7 | 1.07 | 8.5 | 24.9 | 25.5 | 34% |
| The longest gap, in the whole run, of 211,378 calls that neither hit | 0.16 | 0.55 | 3.9 | 11.9 | 21.5 | **41%** |
| 7,475 new calls are set up | 0.2 | 0.84 | 16.6 | 24.9 | 30.4 | 380 still waited at the end |
| For comparison: 22,500 calls on six healthy relays lose one | 0.7 | 0.85 | 1.02 | 1.21 | 1.53 | 1 of 3,791 |

A failover's limit is the time to notice, 560 ms for a thin call and 70 for real media, and about 130 ms to ask a relay in another region. A gap's is one beat. A set-up's is a commit across an ocean and two round trips.

| Cores of 8, on the median relays' machine | Relays' code | Their sockets | The rig's shim | Tunnels | Stolen | Idle | Packets to all relays, a second |
|---|--:|--:|--:|--:|--:|--:|--:|
| Calm | 0.4 | 1.5 | 1.7 | 0.9 | 0.5 | 2.7 | 7.4 million |
| 0 to 5 s after the cut | 0.6 | 2.1 | 2.6 | 0.9 | 0.2 | 1.1 | **14.8 million** |
| 7 to 25 s after | 0.6 | 2.1 | 2.3 | 0.8 | 0.3 | 1.5 | 13.1, falling to 9.3 |

They used no disk. [verdict.txt](full-size/verdict.txt) has each second, and [relays.txt](full-size/relays.txt) each machine.

### Why the last were last

1. **They waited for a seat that did not exist.** Without Virginia the fleet declares 320,000 seats for 300,000 calls. Three of the 32 machines left had lost most of their CPU to their hosts, and calls had rightly left them.
   So 290,000 seats were healthy, and nearly all of those were taken 2 s after the cut. A refused call has nothing to fall back on.
2. **The free seats were on the sick relays, and drew calls.** In the stories that we read, calls went there first, and came back to them. Those relays' shims were up to 2.8 s behind.
3. **Searching did not die down.** Relays gave 749,000 refusals in 25 s, and packets stayed high until the region was back. The busiest machines dropped packets, so calls that had seats stalled and searched too.
4. **The fleet was never calm.** Between faults, relays admitted 1,000 to 1,700 calls a second, of which 83 were new. Slow machines probably caused much of that.

**The rig made it worse, and by the project's rule the run is void.** A search doubles a thin call's packets, and would add little to real media's. The shims took as much CPU as the relays,
and even on healthy machines fell up to 800 ms behind. So the third cause is overstated. Slow generators explain little: on the 21 that stayed within 100 ms from 14 to 45 s, 42% were late.
The simulator, with no limit on packets and no rig, shows the first two causes, and no harm to other calls:

| Simulated, with `--scale 0.02 --whole 0` | Hit | Refused | Failover, p99 | |
|---|--:|--:|--:|---|
| `no-slack`: six slow relays, and then a region dies | 1,768 | 14% | 35 s | 213 are late. One in 100 moves over 300 times |
| `two-regions` | 2,285 | 47% | 30 s | The checker excuses them, as no seat was free |

### The run before it

With one goroutine alone, parties watched and checked in as real ones do, and 535 calls began each second. At 250,000 calls the coordinators' answers fell from 12,500 a second to 1,800, and never recovered.
The waiting parties' retries then swamped the generators, so nothing was learnt of the relays. **With silent parties, the same machines took 833 calls a second up to 300,000, with 3 cores idle.** So what a calm call costs matters.

## 2. The coordinators alone

Five of 8 cores, 70 to 215 ms apart, with webhooks. Twenty machines ran `load coordinators`, changed so that they could share one load. A tenth of the parties were pages, except in the two rows of 300,000. The target is 300,000 calls and 1,000 a second.

| Calls; new each second | Set-up: typical; slowest 1% | Reports | Cores of 8: its own; idle | |
|---|--:|--:|--:|---|
| Limit | 0.15 s | 0.15 s | 0.1 at 250 a second | One commit; 2 ms a call, by adding up its cryptography, packets and copies |
| 75,000; 250 | 0.36; 1.2 s | 0.75; 2.6 s | 3.0 to 3.9; 2 to 3 | **69 ms a call.** One took 11 GB, and the others 3 to 5 |
| Short calls; 500 | **14; 28 s** | 2.1; 8.2 s | 4.2 to 4.7; 1 | Every listener was full in about 20 s |
| 150,000; 500 | | | 3.3 to 4.8; 1 | Listeners were full. Our script's time limit ended it |
| Filling toward 300,000 | **Jammed** | | | 88,000 were in after 180 s. See below |
| 300,000; 250, with one goroutine | **3.3; 43 s** | 5.4; 37 s | 2 to 4; 1.5 to 4 | 1.1 million answers of "no majority", with all five up. 4,010 requests and 1,651 reports still waited at the end. Three machines gave no figures |
| A herd of 120,000 parties | **A quarter were in after 105 s** | | 1 to 2.5; 2 to 5 | 7.5 million connections were tried |

Tunnels took about 1.7 cores, and waiting for the disk under 0.3. In the last row the load was out of CPU for its first minute. Twenty addresses also meet the limits for one address, as a carrier's NAT would.

**They mostly waited, for one lock.** Every Hello queues at the roster's lock, twice or more, and none gives up when its client has gone. On the jammed leader there were 251,000 goroutines and 16 GB,
with Hellos over a minute old, **and `/readyz` passed.** We infer that the lock is handed to a sleeper each time, so it is idle while that one wakes.
The trial has one goroutine do that work in batches. By itself it took the fill to 143,000 calls in 115 s. It sets no bound on the queue, and the tests were not run on it.

Then they were busy. At 250,000 calls, Hellos' handlers took 17% of a coordinator, connections and their handshakes 19%, the roster's snapshots 8%, and watches by UDP 8%.
With a tenth of parties in pages, one listener was full at 124,000 calls, we think with their watches. Nearly all real parties are pages.

## For the next run

- A run at full size costs 15 core-hours a minute, and most of it is the ramp. Start calls from prepared tickets, or through several cells.
- Probe each machine's stolen CPU first, though it changes within minutes. Slow relays belong in the test. Set aside only the calls of a generator that fell behind.
- Log each machine's CPU by program, its network and its disk, beside every node.
- The stories of 300,000 calls were 79 MB compressed. Sum them up on the judge's machine, and release the others first.
