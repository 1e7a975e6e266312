# A squeezed call stays sharp

**Problem.** [At 1.5 times its capacity](giving-way.md) a relay's ceiling was 1,150 kbit/s, and 44% of whole calls' seconds were bad. The must is 3 points more than with no ceiling.
A second is blurred under 1,000 kbit/s of picture, and the ceiling was on all that a party sent.

## The cause

The books were inconsistent. At full rate a stream was booked at the population's mean, though the widest send half as much again. Under a ceiling each was booked as if it sent all of it.
So the ceiling had to be the mean, and left nothing for a call that needs repair, a second layer, or a catch-up after a fade.

We had guessed that 1,250 to 1,300 would do, as it does on clean links. On the population, a ceiling of 1,250 on everything cost **25 ± 6 points,** and 46 in groups.

## Decision

- **A picture takes half of the ceiling,** and the rest is there for the calls that need it. Both are properties of the paths through that relay (`plan/ceiling.go`, `send/ceiling.go`, `egress/ceiling.go`).
  The whole is a smooth price, so that layers come to share it by their receivers.
- **The relay books what the population was counted to send** under each ceiling, in packets and in bits. What calls send beyond that is measured and added, as at full rate, so greedy ones bring the ceiling down.
  That excess now shrinks with the ceiling. It had counted as fixed, and would have blurred a relay of wide links for a minute.
- **Fewer packets.** Sound goes apart and marked, but two frames share a packet. Reports go every 50 ms, and video leaves no room for sound.
- **Calls may take 110% of the budget before the ceiling goes under 2,300.** That is the overdraft that calls under way already had, and 82% of the machine.
- The kernel's path enforces the ceiling, from the same account as the process.

## Figures

50 of the population's calls, all relayed, simulated with 2 ms of jitter, and counted from 10 s on. These are the figures that the relay books.

| Ceiling, kbit/s | Bad seconds, % | Packets a second for a stream | kbit/s |
|---|--:|--:|--:|
| None | 9.1 | 256 | 1,629 |
| 5,000 | 9.3 | 223 | 1,520 |
| 3,400 | 9.7 | 199 | 1,303 |
| **2,300** | **9.6** | **173** | **1,063** |
| 1,500 | 79 | 142 | 772 |
| 800 | 86 | 110 | 476 |
| 300 | 90 | 101 | 264 |

On calls that were not tuned on, a ceiling of 2,300 cost **1.6 ± 1.5 points** (100 calls), and **1.8 ± 1.0** with an encoder like a browser's (100 more; groups 4.2).
They sent 0.69 and 0.67 of the packets, and 0.68 and 0.64 of the bits. So 1.5 times takes up to 104% of the budget.

**The cliff is moved, and not gone.** It is the score's own threshold. A sharp call costs two thirds of a full one, so 1.5 times is what fits, and the overdraft puts the edge at about 1.65.
Past that, the way to lose least would be to blur a few calls much, and not all a little.

| Tried, on 50 to 60 calls | Points more | Packets; bits, against none |
|---|--:|--:|
| A picture of 1,100, under 2,000 | 2.6 | 0.68; 0.64 |
| 1,210, under 2,200 | 0.4 | 0.71; 0.70 |
| 1,170, under 2,600 | 0.5 | 0.70; 0.68 |
| **1,150, under 2,300,** and no room left for sound | 0.5 | 0.68; 0.65 |
| 1,150 for as long as it fits: under 1,800 | 3.0 | 0.68; 0.65 |
| The same under 1,400 | 12 | 0.66; 0.63 |

The last two save next to nothing, so the picture falls with the ceiling. On paper, charging by copies would have spared groups, but it changes what a ceiling means and does nothing for repair.

## Real processes and pages

In the lab, on four cores of a busy machine, with the kernel's path. A relay's budget was that of six calls of two, and it held nine, on wide links with up to 2% loss (`proving/lab/testdata/squeezed.yaml`). Its ceiling settled at 2,300.

| Native parties | Bad seconds, % | Picture, kbit/s | Sound lost, % |
|---|--:|--:|--:|
| No ceiling, in calls of 45 s | 0.3 | 2,246 | 0.05 |
| **Squeezed by a call every 4 s** | **1.7** | 1,188 | 0.01 |
| Squeezed from empty within 5 s, in two runs of 45 s | 4.4, 4.4 | 1,130 to 1,142 | 0.01 |
| The second row again, on cores that we had overloaded | 59 | 989 | 4.1 |

Nearly all the bad seconds are a newcomer's first two or three. While the older calls have yet to hear of a lower ceiling, it gets far less, unless the overdraft covers them. On so small a relay every call is such a storm.
After these runs that cut was doubled. When half of a small simulated fleet died, media had asked for 100.5% of the busiest machine, and now asks for 98%. That leaves little slack: a relay that could tell its parties at once would need no such cut.

**With pages the must is not shown.** One call of two pages, alone on a relay with two thirds of its cost, had 16% bad seconds: the first five, while its lone first party was booked as a typical call, and then about two in 38.
Its control had 67%, since two pages at full rate were too much for our cores. So was a run beside two native calls. Run the scenario with `--browsers` on an idle machine.

## Fleets

`--scale 0.02 --whole 0`, with `squeezed: 7500` in each region.

| | Late failovers | Slowest, s | Moves at p99 | Never seated |
|---|--:|--:|--:|--:|
| `no-slack` | 3 of 1,778 | 6.8 | 2 | 0 |
| With `--features legs`, three seeds | **0** of 5,352 | 1.45; 1.09; 1.30 | 2 | 0 |
| `two-regions`, with `legs` | 1 of 2,265 | 1.56 | 3 | 0 |

The late calls without `legs` were not short of seats. Two were traced: the standbys that they watched were slow relays too, and they waited for those. [`legs` counts a slow relay as dead](slow-relays-draw-nobody.md).

## Still to do

1. Compare pages on an idle machine. Run both scenarios at full scale, and a real fleet with `--squeezed`.
2. Then make it the default: 1.5 times a `--capacity` that is not given, as far as the identity allows. `keys relay` must then allow 750 by default. A `--capacity` that is given stays the hard limit.
3. `FleetFull` still goes by the calls at full rate, so it pages when squeezing begins.
4. A Ping does not say whether its party obeys. Measure a fleet that is half upgraded.
5. Count the table again, on more calls and with `--plain-encoder`, after any change to the sender's packets. `relay/ceiling.go` and `proving/crowd/weight.go` each have it.
