# A link that is declared longer than it is plays frames late (M2b)

**How it showed.** The deadline has had this condition since a run in which 46 of 200 calls played late, but the known issues did not list it.
A link of 25 ms that is declared to take 238, with a queue standing on it, plays frames at 483 ms.

**Found** in development. The documents had admitted it.

**Cause.** Where a clock is not vouched for, the declaration is all that says how a long round trip is split between the two directions.

**Test.** `TestALinkThatIsDeclaredLongerThanItIsPlaysNothingLate` is the first case, and now passes. `TestALinkThatIsDeclaredAsLongAsItsQueueMakesItSeemPlaysNothingLate` has a queue of 450 ms, for 380, and is marked.

**Review.** An independent review attacked the argument below. It holds only while the round trip is at least twice the declaration. Where it is less, as in the first case, the declaration is shown to be false, and [that is now mended](disproved-declaration.md).
For the rest it found no way out: a delay of 25 ms one way and 483 the other needs no queue at all, so no load or probe could tell it from 254 each way.

**Still open.** The deeper queue. [Five fixes were tried](../long-links.md) before links were declared. A true satellite, and a short link behind a steady queue with a clock that is wrong by half of the difference,
can give both ends the same packets at the same readings of their clocks. Whatever plays in the first plays late in the second. So the only cure is to take no declaration, and then a satellite plays nothing.
The same holds for any other false word about time: a wrong `Vouch`, or two relays of one call that state too small an error.
