# A relay gives way before it refuses

**Problem.** A region's loss leaves 7% of the seats spare, a few slow machines take that, and a refused call can only search. At full size, 47% of the calls that were hit resumed late. Sharpness should go first.

## Decision

A relay has two capacities. Past the first, it gives its parties a ceiling (`relay/ceiling.go`).

- **It is the same budget** as in [admit-by-cost](admit-by-cost.md). Each seat is booked twice: at full rate, and under the lowest ceiling, of 300 kbit/s. Admission holds the second sum to the budget, so sound and the floor always fit.
  The ceiling is the highest at which the calls would fit if every party sent that much. A party that offers nothing has the same two bookings, and is never told or held to one.
- **One ceiling serves all.** It falls at once, rises by 100 kbit/s a second, and is enforced 5 s after it fell, on pictures before sound and feedback.
- **A newcomer gets less for its first 2.5 s,** while the ceiling has just fallen. Calm parties hear only in their next Probe, up to 2 s later, and until then send in full.
- **Half of the added seats are for failovers.** With 100 and 150, new calls stop at 119.
- **A failover ranks** full-rate seats at home and nearby, then squeezed ones there, and then far ones. A new call goes up to 120 ms further for a full-rate seat.
- A relay that is told only its two capacities takes the first for what its network carries, in packets and in bits.

| On paper | Why not |
|---|---|
| Only more seats, with senders left to find the loss | Loss takes sound and feedback too, and old parties would be squeezed. |
| A ceiling for each party, by what it sends | Light parties would leave more for heavy ones, but the total would be safe only until they sped up. |
| Squeeze only the calls that come last | At 1.5 times there is nothing left for them. |

## Figures

Simulated, at `--scale 0.02 --whole 0`, one run each. "Now" gives each region `squeezed: 7500`, and has [slow-relays](slow-relays.md) too, which gives each one's gain alone.
A light call is weighed by the ceiling that its sender has heard, and not by the relay's books. A machine carries 1.25 times its capacity at full rate, and loses what comes beyond that.

| | Late | Refused, % | Failover: p99; last, s | Moves at p99 | Never seated | Bad seconds, % |
|---|--:|--:|--:|--:|--:|--:|
| `no-slack`, `2af154d0` | 213 of 1,768 | 14 | 34.9; 55.9 | 322 | 292 | 7.5 |
| Now | **2** of 1,779 | 0 | **0.89**; 8.7 | 2 | 0 | 1.0 |
| Now, with another seed | 2 of 1,796 | 0.1 | 0.86; 7.7 | 2 | 0 | 0.9 |
| `two-regions`, `2af154d0` | Excused, for want of seats | 47 | 30.0; 30.0 | 2 | 294 | 13.1 |
| Now | **3** of 2,289 | 1.5 | **1.21**; 24.2 | 3 | 0 | 1.6 |
| Now, with another seed | 3 of 2,250 | 1.3 | 1.22; 1.75 | 3 | 0 | 1.6 |

With no `squeezed`, `herd`, `region-loss` and `surge` give the same figures as `2af154d0`. With it, refusals of calls that were hit fell from 2.0% to 0 in `herd`, and from 3.0% to 0.1% in `region-loss`.

**The aim of no late call is missed.** Two of the three in `two-regions` took 1.53 and 1.57 s. In the third, all three relays that one party watched had died, and it asked no other for 24 s, though they had seats.

**The newcomers' ceiling by itself:** when half of a small fleet died, media asked for 112% of the busiest machine without it, and under 100% with it. In `two-regions` that was 100% and 88%.

## The cliff at 1.5 times

[A later entry](ceilings-in-the-plan.md) moved this cliff, changed what a ceiling means, and built what a real relay needed. It has what is left.

We guessed that a ceiling would be about two thirds of the full rate. But packets bind before bits: sound and feedback go on, and each frame takes a packet. So 1.5 times gives 950 to 1,150 kbit/s.
A second counts as bad if its picture is under 1,000 on a link with room for more, and light calls' scores do not show that. These are 12 to 16 whole calls among 60, on one simulated relay, for 30 s:

| Calls, against capacity | Ceiling, kbit/s | Whole calls' bad seconds, % |
|---|--:|--:|
| 0.6 | None | 0 |
| 1.15 to 1.4 | 1,750 to 1,300 | 0 |
| 1.5 | 1,150 | **44** |

The target is 3 points. A ceiling of 1,300 at 1.5 times takes 13% more than the budget, which is 85% of the machine. Ceilings bound bursts, so that may be safe, but it stakes sound on sharpness and must be measured on a real relay first.
The other ways are fewer packets under a ceiling, a cheaper packet, or a default of 1.35 times. The packets of a call under a ceiling are themselves an estimate: count them.
