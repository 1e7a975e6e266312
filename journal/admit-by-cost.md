# A relay admits calls by what they cost

**Problem.** A relay counted calls, browsers, packets and bits, and nothing counted work. On eight cores that declared 1,170 calls, three quarters of their limit, two thirds of all packets
were lost once a quarter of the parties used WebSockets, or once all calls had four parties. Each of those calls had been told that it had a seat. `--capacity-pps` saw only calls that came slowly, and priced all packets alike.

## Decision

One budget has three parts: cores, packets and bits (`relay/cost.go`, `budget.go`, `room.go`).

- **A seat is booked for its streams.** Each party sends about 360 packets a second, and each other party is sent 300. A packet's price depends on its way, and one that comes in costs half of one that goes out.
  That half makes a call of four three typical ones, which is what the benchmark had found (456 to 520 calls against 1,369 to 1,561). Slots past the fourth are booked for sound, and for receiving every picture.
- **What is sent beyond the booking is added,** at each lane's own price, from the tallies that the kernel's path keeps too. It counts at once, and fades in half a minute.
- **Free room is published in typical calls,** in the old `capacity`, so parties and coordinators of `2af154d0` need no change. A Pong answers for the asker's own way.
- **A call under way may grow to 110%,** by a third party or a lane that falls back to TCP. That is 82% of the machine. Past it the Join is refused as full, the party bars the relay, and the whole call moves.
  A new call's second party stops where new calls do, or a surge of them would eat the reserve. No party is ever put out to make room.
- **The machine is measured at the start:** its cores, the least quota of its control groups, and 25 ms of sealing packets and passing them through a socket.

`--browsers` stays a count, since it sizes the table of sessions. So does `--capacity`, which an identity bounds.

| On paper | Why not |
|---|---|
| A third count, for parties on TCP | It does nothing for groups, and each count must then be set for the worst of the others. |
| Charge only what is measured | A herd is admitted before it has sent a packet. And calls that slow down under loss would make room for more. |
| Credit calls that send little | Any of them can turn its camera on. The typical rate is already the mean of good links and bad. The price is that calls with only sound are overbooked many times. |
| Follow the cores' real load | The kernel's path works in interrupts, which `/proc/stat` misses, and other programs would count. |
| Hold a declared `--capacity` to the measured budget | An upgrade would take seats from an operator who has measured better than 25 ms can, and every load test with thin calls would be refused. So a declaration sets the least budget, and only the ratios of prices matter. One that is too high is logged, and still overloads. |

## Figures

Eight cores of a virtual machine with 32 (AMD Zen 3, Linux 7.3), over a veth: **no physical card was used.** Old and new took turns three times, for 2 s each, and every packet was checked. 1,170 calls of browsers ask, and as many are declared.

    sudo harborline bench relay --cores 8 --fill --calls 1170 --browsers 100 --duration 2s --tcp 25    # or --parties 4

| | Admitted | Lost, % | p99, ms |
|---|---|---|---|
| A quarter on WebSockets, `2af154d0` | 1,170 | 66.5, 68.8, 68.5 | 150 to 187 |
| **Now** | 460 to 486 | **0, 0, 0** | 6.8, 12, 29 |
| A tenth on WebSockets, now | 731 to 761 | 0, 0, 0 | 4.6 to 10.8 |
| Calls of four, `2af154d0` | 1,170 | 67.6, 66.8, 60.5 | 13 to 15 |
| **Now** | 397 | **0, 0, 0** | 2.9 to 3.6 |

With a budget of its own (`--relay-flag=--capacity-cores=6`), before the reference was reset, so that today's default admits a fifth more:

| | Admitted | Lost, % | p99, ms |
|---|---|---|---|
| A quarter on WebSockets | 313 to 321 | 0 | 2.7 to 4.0 |
| The same with `--real --uneven` | 229 to 296 | 0 | 3.1 to 3.3 |
| Calls of four, with or without `--real --uneven` | 260 to 263 | 0 | 2.0 to 2.3 |
| Native, a quarter on TLS | 362 to 378 | 0 | 1.7 to 2.3 |

The new side also had the relay's other changes of that day, which make an envelope about an eighth cheaper. The limit of each mix was not searched. For calls of four it had been 456 to 520, so 397 is at least three quarters of it.
With WebSockets the delay is already past 5 ms, so that relay is near its limit. Under a quota of a quarter of a core, one and two, a relay that falls back declared 300 calls each time, and now declares 23, 97 and 220.

## What went wrong

- **The first prices were too low** (`7ba2d4cf`: 24 µs for a WebSocket, against 4.5 for an envelope). A full relay still lost 1.9 to 6.2% with a quarter on WebSockets, and 16 to 26% with `--real --uneven`.
  Calls of four lost 0, 0.16 and 0.52%. That machine's host took a fifth of its time, but the mix is the larger cause: alone, a WebSocket's packet costs four envelopes, and beside the envelopes' workers about seven.
  We infer that the two hold each other up in Go's scheduler. The price is now 32 µs, so **a relay with only WebSockets fills under half of its machine.**
- `--real --uneven` was not run again against a declaration of 1,170, which is three quarters of the limit for the fixed load and so too high for it.
- **The first measure of speed varied by a quarter,** as the best of 5 ms on one core. Its other thread is often busy for longer than that. The best of 25 ms on eight cores varies by 7% on a busy machine, and by 1% on a quiet one.
- We guessed the reference twice, at 2,000 and 2,600 ns. The machine on which the prices hold takes 3,100.

## Who is turned away unseen

Every refusal is now counted by its cause (`table/strain.go`), and reaches the log, `status` and a metric. Besides the address's share, browsers' seats and the budget, we found: the share of browsers' seats, which the old counter missed;
listeners, whose refusal has no answer; connections and sessions that are closed for room; another protocol; tickets that seem expired to a relay whose date is ahead; and the hidden limit.
Most parties never ask a relay whose Pong says that it is full, so a count of refusals alone would have stayed near zero. The cause of being full is told too.

A Join that fails its MAC is still only a dropped packet, since anybody can send one. A relay that lacks the fleet's key shows by the coordinators' knocks, once it is empty.

## Still to build

- Measure the prices again whenever a way gets cheaper, **in a mix**: raise `--capacity-cores` under `--fill` until loss begins, with `--tcp 10` and `--tcp 25`. The portable path's prices come from runs on one core, and were only seen to be safe.
- With no `--capacity` a relay stops at 500 calls, because it cannot measure its network. Given `--capacity-mbps`, it could go up to what its identity allows.
- Once a Join can say that its party sends no picture, book it so.
- Places five to eight are priced, but nothing has run with them.
