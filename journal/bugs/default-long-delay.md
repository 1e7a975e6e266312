# Naming a satellite link was enough to play frames late (M2)

**How it showed.** Behind a standing queue, a link that was named in `LongLinks` and took 25 ms played 1,227 frames late.

**Found by** the independent review of `a965b38`.

**Cause.** The SDK assumed 238 ms each way on the application's behalf. And a token's `long_link` widened the application's list to every network.

**Fix.** There is no default. `Join` refuses `LongLinks` with no delay, and a token or a browser that gives none gets `Unproven`. A token's claim applies to all networks only if the application names none.

**Test.** `TestALinkThatIsNamedWithNoDelayPlaysNothingLate` is the first case. `TestJoinRefusesALongLinkWithNoDelay` and `TestATokenDoesNotDeclareMoreLinksLongThanTheOptionsName` are for `Join`.

**Cost.** A satellite's owner must give one number. As measured when the fix was first tried, `calls/satellite` has 4.0% bad seconds with its true figure, and had 20.1% with the default.

**What failed.** A default of 125 ms: the low orbit still played late, and `calls/satellite` played nothing.

**Review.** A negative `LongDelay` hid the token's figure, and so declared nothing. It now counts as none given.
A later, independent review found a guess still left, for [a declaration that cannot be true](disproved-declaration.md).
