# Racing the address families at the first alarm

**Problem.** [In the lab](networks-in-the-lab.md), a change of family missed 1.5 s from a round trip of 140 ms (T3v).
A log of every packet, at 320 ms, showed why. The endpoint sent its first Ping about 0.35 s after the cut. The transport then waited 250 ms,
a round trip for one answer by the other family, and another for the race of six copies by each. It changed 0.95 s after that Ping.

## Options

| | For | Against |
|---|---|---|
| Race whenever a request has waited 250 ms (not built) | Saves a round trip. | Every probe of a long path would start one. |
| Race when feedback stops (not built) | I first misread the log, and thought that the endpoint was half a second late. | There it was not, and feedback may be late by design. |
| **Race at a Ping to the relay that carries our packets** | Saves a round trip and 250 ms: the change comes 0.37 s after the Ping. Such a Ping means that something is amiss. | Twelve small packets at a false alarm. |

Pings start a race once in 2 s at most, which is 3.6 kbit/s. Within those 2 s the slower way remains. No copy is sent if the system has no route in the other family.
A family that is over 50 ms quicker can now win at a false alarm, which costs a round trip of media. How often loss alone changes the family was not measured again: the rule of 3 to 0 is the same.
Only the transport changed, and the simulator does not run it.

## Result

The slowest of the three failovers in `family-fails.yaml`, with its access delay varied. Seeds 1 to 4, two labs at a time on two cores. The old figures are the earlier entry's.

| Round trip, ms | Before, ms | After, ms |
|---|---|---|
| 70 | 1,123, 1,166, 1,158, 1,165 | 571, 568, 562, 564 |
| 140 | 1,453, 1,525, 1,125, 1,455 | 821, 822, 855, 1,032 |
| 240 | 1,610, 1,577, 1,557, 1,605 | 1,147, 1,147, 1,138, 1,163 |
| 320 | 2,722 (seed 1 only) | **2,252, 3,185, 3,584, 2,984** |

`far-family-fails.yaml` has 320 ms, one cut and no loss. It went from 2,611 ms to 1,308, 1,305, 1,308 and 1,409. With 1% loss and both talking it had 1,139, 1,278 and 1,342.
The six scenarios of `scenarios/networks` broke no promise with seed 83.

**So T3v is narrowed, not gone.** In the last row, sound stopped for at most 1.5 s and the picture for 1.75. Mostly the picture then froze again for 0.2 to 0.7 s, which undoes the steady second that the promise wants.
At that distance no resend is in time, and three of the four calls also froze before any fault. The second freeze was not traced. A relay's death on the same link costs 419 to 459 ms in the simulator.
To match that, a party would need a cookie for the other family in hand, as it has for a standby relay. [The causes proved to be others](family-change-is-a-failover.md).

## No default for `--advertise6`

One row of [the review](address-families.md#the-reviews-rows) plays only with that flag. But there the relay's machine has no IPv6 address, and the relay is told to listen on one IPv4 address. No default would find a path.
Elsewhere, a guess could publish an address that a firewall closes.
