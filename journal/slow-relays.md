# A slow relay draws nobody

**Problem.** At full size, three machines lost most of their CPU to their hosts. Their calls left, and then they looked well: health came from their own packets' loss and wait, and they had no packets.
Their free seats were the most in the fleet, so they were everybody's first choice when a region was lost. Weighing by health squared does not help: at 0.4, an empty relay weighs as much as a healthy one that is 84% full.

## Decision

1. **Under a health of 0.5 a relay is a last resort,** after every healthy seat and before only those that are full. It adds nothing to a ring's room, and no refusal names it.
2. **A relay counts the time that it loses,** by its stalls of over 100 ms and by what its host steals. That needs no packets, and is remembered for half a minute.
   It takes health no lower than 0.3, where the relay still refuses nobody: a whole fleet can share one bad host, and a slow seat is better than none.
3. **Coordinators time every relay,** by the knock that they already sent to empty ones. One lags if it has twice waited 150 ms longer than a neighbour in its region, each beyond its own shortest trip.
   The relay reads that in its own entry, and believes it if no coordinator has said otherwise for a second. It then shows in the relay's own health, so parties of any release hear of it in their next Probe.

| On paper | Why not |
|---|---|
| The relay times the coordinators | One jammed coordinator, or five, would make every relay ill. |
| Hold a relay only against its own past | A longer route between continents would empty a healthy region. |
| Hold it against its neighbours' trips, with no past | Relays that are given no region may be anywhere. |
| Count the calls that desert it | A class that ends on the hour looks the same, and anybody with tokens could vote a relay down. |
| Only shun it in the coordinators' lists | Calls under way keep the lists that they were given. |

## Figures

`no-slack` has 300,000 calls, six relays with 500 ms of delay and 20% of loss before them, and then a region's loss. These are simulated, at `--scale 0.02 --whole 0`, one run each.

| | Late, of about 1,780 | Failover at p99, s | Moves at p99 | Never seated | Set-up at p99, s |
|---|--:|--:|--:|--:|--:|
| `2af154d0` | 213 | 34.9 | 322 | 292 | 25.3 |
| This alone | 214 | 34.9 | 150 | 315 | 32.1 |
| [Giving way](giving-way.md) alone, with the first point | 160 | 23.4 | 202 | 99 | 8.1 |
| **Both** | **2** | **0.89** | **2** | **0** | **1.1** |

**Neither is worth much without the other.** Without more seats, the slow ones are all that is left. Without the timing, calls go there though healthy relays have room.
The second point has no part in those figures, as the simulator puts the delay before the machine. A real idle relay that was stopped for 210 ms in each 300 kept a health of 1 at `2af154d0`.
It now has 0.46 after 4 s and 0.3 after 6, and is back at 0.57 after 10 s of calm and at 1 after 40.

## What went wrong, and what is left

- We first counted every sleep that overran by 10 ms, in any process. Relays that shared one with their tests, on a saturated machine, then fell to a health of 0.63. Now only long stalls count, and only in a process that the relay has to itself.
- We first held a relay against any neighbour's last two trips. When a whole region turns slow and lossy, one whose knocks were lost still looks prompt. Now the neighbour must have been timed since.
- The simulated knocks first drew their losses from the packets' source of chance, which redrew every run with a lossy relay.
- It takes 5 to 8 s to find a relay that lags. An earlier run had three late calls. Two were on a slow relay when it turned slow. The third kept one as its first standby, though its Probes had long said 0.3. Both are the party's to mend.
- A relay that is alone in its region, or has been slow since it started, is never found to lag. Nor is any while a coordinator of `2af154d0` answers.
- Steal was not tried on a real host, and its thresholds are guesses from one run, whose median machine lost a thirteenth and whose worst lost over half. A machine that loses a third should probably shrink its budget too.
