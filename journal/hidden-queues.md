# After a failover, the queue is our own

*This describes the first sender (`008c406`). Its design was replaced: see [legs](legs.md).*

**Problem.** One relay fault on a sound link costs a third of a second. But 83 of 2,000 random two-party calls took over 1.5 s
(`sweep --chaos`, without satellites and party faults). We printed each slow one in steps of 150 ms, with the sender's forecast
beside the true queue on each access link. The new relay was nearly always open within 300 ms. **What kept the picture frozen
was a queue that we had built ourselves, and that the new path's forecast could not see.**

A forecast belongs to a path, and starts afresh with it. A queue belongs to an access link, which all relays share.

| What the new path did not know | What it did | What it does now |
|---|---|---|
| Its first packets waited behind the old path's. | It took the wait for its length, and kept the queue full. | It is told what length to expect, from probes and the old path, and takes the rest for a queue until it has been seen idle (`forecast/hidden.go`, `send/length.go`). |
| Reports were coming, and listed none of its packets. | It sent at the old rate. | That time counts as a queue. |
| The link had shrunk while the old relay was dying. | Each move started again from the rate before the fault. Three moves in a second kept a queue of 1.2 s full. | One count of bytes runs across all paths. A packet's wait, and the bytes sent since one last met none, give the rate (`send/backlog.go`). |
| A copy on the standby crosses the same thin link. | It sent both. | It sends one, by the likelier path, unless the link carries the best video twice. |
| A direct path may have a bottleneck of its own. | It started at the relay's rate. | It starts at what a train showed, or 800 kbit/s. |

## Results

Simulated, 2,000 calls. Each row adds to the one above. The count of slow calls moves by about 5 with any change at all.

| | Over 1.5 s | Over 1 s | Avoidable bad seconds |
|---|---|---|---|
| `846885b` | 83 | 134 | 27.3% |
| Expected lengths, and reports that list nothing | 58 | | 26.5% |
| One copy; caution on a direct path | 52 | | 26.3% |
| With [fewer signs of life](groups.md), and no copy into a shared leg | 43 | 93 | 25.1% |
| *Fresh seeds, 2,500 calls:* before the count of bytes | 37 | 96 | 23.4% |
| After it | 22 | 80 | 23.4% |

Single faults (`sweep --faults`) went from 4.7% to 3.5% bad seconds.

## Two networks behind one thin link

When only the receiver has two networks, both paths still cross the sender's uplink. A copy on the second network then halves
the rate that the first measures, which makes it look shaky, which calls for more copies. Among otherwise plain random calls, a second
network *added* 18 points of bad seconds. We built two cures.

| | 700 random calls with two networks | `--pairs 400`, where copies help |
|---|---|---|
| Find the leg that holds the queue, by whether a probe on the other path waits just as long (`2f4f261`) | 26.1% | 4.8% |
| That, and copy only if the shared leg has lately carried 1.8 times the rate | 23.4% | 5.3% |
| **Only the second** (`send/width.go`) | **23.2%** | **4.9%** |

We believed in the first, because it measures the very thing. But it needs a queue before it can say anything, and by then the
copies have begun. The second asks for proof beforehand, and is a third of the code. `64cce38` removed the first.

## What failed

- **Comparing the two waits by their ratio.** Jitter passed for a shared queue, and `--pairs` went from 5.5% to 8.0%.
- **Passing on what was known of [neighbours](sharing.md) to the new path.** It cured the one call that we had read, and cost 0.3 points overall: false alarms were passed on too.
- **Taking any silence in the reports for a queue**, and **forbidding optional moves while there is one.** No gain.
- **A standing seat on the standby for satellite calls.** The median failover went from 1,066 to 977 ms, and as many were too slow.
- **Passing on a suspicion as knowledge.** A path that was merely suspected of hiding 80 ms told its successor so, and after a few moves paths had no length at all.
- **Counting lost probes as packets held up.** `handover-stale` went from 6.8% to 9.1%, and we saw it only because we ran the fixed scenarios again.

## What is left

About one of these calls in a hundred. In nearly all that we read, the link collapsed within a second of the relay, often with feedback late.
[random-calls](random-calls.md) has the final count.
