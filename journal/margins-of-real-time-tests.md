# How near its limit is each real-time test?

**The problem.** CI twice failed for one test in real time. A few passes say little of a failure that comes once in fifty, so we printed what each test measured beside its limit.
Five tests had also been made steady by asking less of the product: see the entries on the [calls'](steady-call-tests.md), the [store's](steady-store-tests.md) and the [browsers'](steady-browser-tests.md) tests.

## As strict again

An independent review compared each with its first form.

| Test | It now requires | Tried |
|---|---|---|
| A greedy party | No more passes than its rate over the measured time, and its burst. | 25 runs on every path. It fails if the rate is doubled. |
| A camera that is off | At most three bad seconds, and a cause for each. It runs alone. | 3 runs |
| A transfer beside a relay | Under 1% counted as lost. A health of 0.9, and new calls admitted, while the transfer goes on. | 5 runs. It fails if 3% is held against its health. |
| Coordinators on different continents | Every report at its first try, under the race detector too, on real files with 2 ms more for a sync. | 4 runs under the detector |
| A browser that is killed | An empty outbox, always. The page's wait for its disk is kept from running out. | 1 run |

We did not move the continents to virtual time. Pebble syncs under locks, which stop a bubble's clock, and Raft's timers could meet [a crash in the detector](bugs/timers-that-are-due.md). That was judged on paper.
So a stall of a second still fails it. A process that slept for 10 ms at a time on our four crowded cores was at most 0.36 s late in an hour.

## Margins, on four cores

| What | Measured | Limit | Runs |
|---|---|---|---|
| Memory under answers that are never read | 384 to 454 MB, and [more on a quicker machine](bugs/a-flood-bought-garbage.md). **That was a bug,** and is mended. | 540 | 19 |
| Memory under one expired token | 203 to 320 MB | 540 | 5 |
| The continents' slowest report, under the detector | 0.73 to 0.93 s | 3 | 4 |
| The fewest reports in 3 s over a full link | 1,187 and 1,307 | 300 | 1 of each test |
| The slowest report in a flood of Hellos | 1.5 s | 10 | 1 |
| A commit after a majority restarts | 2.0 and 2.5 s | 10 | 1 of each test |
| The lab's slowest failover: `relay-dies`, `hotel`, `every-event` | 0.46, 0.51, 0.66 s | 1.5 | 16, 11, 6 |
| The same, simulated | 0.36, 0.34, 0.59 s | 1.5 | 100 seeds each |
| Bytes sent under a limit, in the lab | 949 kB | 1,250 | 1; 16 passed |
| Browsers after their relay restarts | 1.09 s | 1.5 | 1 |
| A page under a limit | 197 kbit/s | 280 | 1 |

## Three failures for want of CPU

| Test | Starved | With cores |
|---|---|---|
| The browsers' group of four | On four, under half of one party's sound was even captured. | It passed on twelve. |
| `TestNoDocumentedProcedureLosesWhatWasAcknowledged` | Beside three other clusters a listing was still moving after its minute. | Alone, the slowest took 6 s. |
| "sound comes back by itself…" | It failed on two busy cores. On one, no sound plays even before the interruption. | 3 of 3 passed on three. |

## Other luck that is gone

- "the call page sends a second camera and a second sound" left without waiting for that sound to play, and failed in 1 of 2 runs on four cores. Starved, it had played none in 2 of 3, with every account agreed. It now waits for it.
- Every npm package now has its version and hash in a lock file. Debian's browsers are still whatever is current.
- The relay's test tickets changed on the hour, so two callers of one party could differ. That was found by reading.

## Still not traced

The four failures that each came once under pauses did not come back without them. For `TestAfterALossTheBackendIsTold…` we guessed that it asks for the untold before the store's stays are read.
That was wrong: it passes with that reading 1.2 s late, and passed 60 runs of 60.
