# The simulator: the product's own code in virtual time

**Problem.** Tuning a controller takes thousands of calls, and a broken promise must be repeatable. So `harborline sim` has to be
fast, give the same bytes for the same seed, and flatter the product in nothing.

## Choices

| Question | Options | Choice, and why |
|---|---|---|
| What runs? | The SDK's goroutines under `testing/synctest`; or the state machines on one heap of timers. | The heap. Goroutines that wake at one instant run in any order, so records would differ from run to run. The price is that the drivers' rules (greeting, hedging, TLS lanes) are written a second time, in `sim/client.go` and `sim/lane.go`, and must be changed together. |
| The queue | An event for each departure; or the departure worked out on arrival. | Worked out. The trace is known and the queue is first in, first out, so a hop costs one event and a 50 ms row none. |
| TCP | A fluid share of the link; or packets. | Packets (`proving/tcp`). A delay-based sender lives or dies by TCP's sawtooth, TLS lanes need real head-of-line blocking, and set-up over a lossy link is mostly backed-off retransmission. That last showed a first Hello taking 8 s, which is why the driver now hedges. |
| Good clocks | Exact; or as wrong as the format allows. | Off by a seeded amount of up to 5 ms, relays too. An exact clock would hide a missing margin. |
| Where is late feedback held? | Where it is sent; or at the party that it is for. | At that party. Each packet is held once on any path, and feedback keeps arriving for 2 s from a dead relay, which is the harder case. |
| Randomness | One stream; or one for each use. | One for each named use, so that an extra packet on one link changes no other link's losses. |
| The report store | Raft in virtual time; or a model. | A model of majority, election and the start-up gate. It gives honest timing for the party's retries, and proves nothing about the real store. The lab and the store's own tests do that. |

The two-way calls found a bug in their first minute: a parsed report reused the slice of the receiver's own arrival
log, so each side's reports carried some of the other's times. One-way scenarios could not show it. `calls/relayed`
went from 13.8% bad seconds to 0.

## Does it agree with the kernel?

The same scenarios in `lab` (Linux's CUBIC and `tbf`) and in `sim --bucket-bytes 1500`, one run each at 9d3e7ec.
Rates are kbit/s on the uplink from 15 to 45 s.

| Link | Others' traffic, lab / sim | The call's, lab / sim | Bad seconds %, lab / sim |
|---|---|---|---|
| 4,000, 60 kB, TCP (`shared-with-tcp`) | 2,142 / 2,189 | 1,854 / 1,809 | 1.7 / 0 |
| 2,000, 50 kB, TCP | 1,238 / 1,169 | 761 / 830 | 8.6 / 6.9 |
| 3,000, 1% loss, TCP | 1,504 / 1,348 | 1,447 / 1,535 | 0 / 0 |
| 3,000, with 2,000 of constant traffic | 2,008 / 2,012 | 957 / 950 | 0 / 0 |
| Policed to 1,000 | | 949 / 959 | 0 / 0 |
| 1,500, 5 kB | | 1,499 / 1,499 | 0 / 0 |

Alone, the model gets 3,834 kbit/s at 0.5% loss and 1,542 at 2%, where the Mathis formula says 4,013 and 2,006.

Where they differ:

- Real TCP overflowed the queue harder: the call lost 23 and 25 packets to it, against 7 and 7.
- A simulated process takes no time and is never descheduled. One unfairness between two calls appeared only in the
  lab (`sharing.md`), in 1 run of 9, and in none of 72 simulated ones.
- Without `--bucket-bytes`, no packet beats the link's rate, as the first of a train does through `tbf`. Tune with both.

Records are the same byte for byte on one kind of processor. Go may fuse floating-point operations on others.

## Cost

    go test -run '^$' -bench 'Call|ForecastAndPlan' ./internal/proving/promises ./internal/endpoint/send
    HARBORLINE_LONG=1 go test -v -run Heap ./internal/proving/promises

Three runs each at 69cb38b, on one core of a busy shared machine. The call is relayed, with 2.5 Mbit/s each way.

| | Wanted | Measured |
|---|---|---|
| Speed of `sim` | 40 times real time | 130, 149, 163 |
| A party's share of a core | under 5% | 0.31 to 0.38%, with half the relay and the harness counted in, and no system calls |
| Forecast and plan, for a frame | under 50 µs | 1.2 to 1.3 µs, without the reading of reports |
| A party's heap, over an hour at 2% loss | under 8 MB, flat | 1.27 to 1.36 MB at every tenth of the hour (one run, at an earlier commit) |

A simulated minute allocates 223 MB, nearly all of it copies of frames. Pooling them was not worth the risk at these figures.
[Huge pages](reading.md#a-cheaper-sweep) later made that garbage cheaper.
