# Calls that a relay slowed for a cloud's allowance stayed near their floor

**How it showed.** Behind a policer of 12 Mbit/s, ten calls [slowed down](relay-blind-to-its-allowance.md) as they should, and then used half of it for two minutes.

**Two causes.** The relay kept the limit in packets, and a call that slows down sends smaller packets more than fewer. So it stayed near its limit with the link half empty.
We knew of that one, and mending it alone gained nothing. The limit was also taken from the last tick with heavy loss. Reports of loss are up to 2 s old, so by that tick the calls had slowed down: it learned 390 where 650 had passed.

**Fix.** A lane's tally counts bytes in the same atomic word as packets. The limit is the most bytes that passed in a tick while the relay was crowded.

The share of the allowance that ten simulated calls used from 20 to 60 s, on seeds 21 to 23 of `behindAllowance`:

| Mbit/s | Before | In bytes | And the most that passed | Fresh seeds, 31 to 33 |
|---|---|---|---|---|
| 12 | 73, 72, 48% | 51, 51, 55% | 83, 87, 82% | 84, 81, 80% |
| 24 | 76, 88, 88% | 86, 80, 77% | 93, 80, 77% | 86, 89, 94% |
| 45 | 75, 70, 70% | 85, 75, 69% | 85, 75, 69% | 73, 84, 86% |

**Unchanged.** In about one run of four the relay meets the limit a second time, and 12 to 15% of those 40 s is dropped: 2 of 9 runs before, and 5 of 18 now.
A limit that is really on packets is now overestimated at first, and learned again when it is met. That was not simulated.
