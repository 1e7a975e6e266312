# Trouble in both directions at once

*This describes the first sender (`008c406`). Its design was replaced: see [legs](legs.md).*

**Problem.** `link/` and `recorded/` send one way, with a clean way back. Real calls do not. We wrote 33 relayed two-way calls with
one kind of trouble each (`scenarios/two-way` keeps eight), and several scored 20 to 100% where the same link scored under 3% one way.

| Cause | Cure | Before, after |
|---|---|---|
| Feedback and presence took 35 of 400 kbit/s, outside the budget. They made the link look slower, and further away. | They are counted in the queue model and the plan, and reports slow to 60 ms on a thin uplink. | the cliff both ways: 22%, 5% |
| The first guess of 1 Mbit/s flooded a thin link before any feedback. | 600 kbit/s. It cost nothing on good links. | 300 kbit/s both ways: 10%, 1% |
| Over a 430 ms path, round trips bound a frame's age so loosely that nothing played. | The clock of the relay near each party. | 100%, 0 |
| A path first measured behind a queue took that queue for its length, and kept it full. | After a second with no idle moment, send at 85% until there is one. | `scenarios/two-way`: 3.4%, 1.9% |
| When a radio fades, the feedback that would say so is stuck behind the peer's own media. | A hedge, below. | 15 calls: 9.5%, 8.9% |

**The hedge.** When the peer's audio is held up and our feedback is too, our own queue is taken to be 0.7 of theirs. The question
was when to believe it.

| Policy | Result |
|---|---|
| From the first jam, until refuted | Calls with the same trace both ways gained up to 7 points. Those with different traces lost up to 9, and `calls/` went from 3.8% to 5.0%. |
| From the first jam, if packets still arrive | `calls/` 2.5% to 3.6%, and no gain on the cliff. |
| **Only after a jam that struck both ways** | 9.5% to 8.9%, frozen time 11.2% to 10.1%. |

It has since been made to wait for a second such jam: see [the way back](way-back.md).
An earlier form, which kept to the smallest frames during a jam, is in `6697562`; `1139e8f` replaced it.

**What is left.** The first cliff that strikes both ways still costs three seconds. We thought that only sending less on every good link could
keep its gap under the floor's second. That was wrong: see [the floor's first second](floor.md).
