# One relay for a call, even across an ocean

A relay tells a sender how its uplink is doing, and that news is the most useful that a sender gets ([legs](legs.md)). In a call across an ocean
one party is far from the relay, and hears it 80 ms later than it might. So we let each party send by a relay on its own side: any standby that
was 50 ms nearer than the home took the home's place in that party's plan. The call then held two seats.

**Simulated**, with whole calls: the 108 relayed far calls among 1,200 of the outside population, seed 41. The ranges are those that `sweep --against` prints.

| Change from one relay | calls | Avoidable bad seconds | kbit/s |
|---|---|---|---|
| A placebo | 108 | +0.1 ± 0.9 | 0 ± 5 |
| Two relays | 108 | **+4.2 ± 1.7**, on 20.0% | −57 ± 17 |
| a pair with one party in the field | 71 | +1.7 ± 1.4 | −52 |
| a pair with both in the field | 14 | +3.6 ± 1.8 | −15 |
| three or four parties | 23 | +12.3 ± 5.8 | −96 |

It is worse for every kind of call, so it is gone: `a591ed5` has it. We had expected a gain where both parties are in the field.

Nearly all of the loss is mush. We did not trace it. The home is already the relay nearest the party with the longest link, so the party that moved was the one
that needed the news least, and its media then crossed the ocean on the weak party's leg. We built one design, and did not try relays that forward to each other.
