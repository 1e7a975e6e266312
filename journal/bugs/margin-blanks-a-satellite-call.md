# Our own margin blanked calls between a satellite and a mobile link (U4)

**How it showed.** With wrong clocks, a party on a declared link of 290 ms and one on a link of 25 ms played nothing, though a frame takes about 335 ms.

**Found** during the fixes or their review.

**Cause.** The credit for a declared link was at most half its round trip less 25 ms, and at most 275, in case the declaration is too long. But the rest of the path is counted as wholly lopsided, which is a margin already. The two added up.

**Fix.** The margin is taken once, from the parties' own round trip, so it shrinks as the other party's leg grows. The link's own limits apply only to a declaration that cannot be true: over half the link's round trip, or 400 ms or more.

**Test.** `TestASatelliteCallsSomebodyWhoIsInTheFieldToo` is the first case, and has lost its mark. `TestATrueDeclarationIsBelievedWholeAndAFalseOneHasAMargin` fails without the fix. `TestALongLinkCanPlayAndIsStillSafe` passes unchanged.
Of the 91 calls with a geostationary link among 4,000 of the population, 7 are blank where 12 were, and avoidable bad seconds fell from 34.0% to 28.0%. None played a frame late.
No promise is broken in `sweep --jams 150 --seed 11001` or `--satellites 60 --seed 11`.

**Cost.** None with a true declaration. One that is up to 25 ms too long is still harmless if the rest of the path is even, and no longer if that is lopsided the same way. By reckoning the 25 become about 16 where only the other party knows the time.
Twenty simulated calls whose declaration was true or 20 ms too long played nothing late.

**What failed.** With no margin at all, `TestALongLinkCanPlayAndIsStillSafe` took frames to be 8.6 ms younger than they were.

**Review.** An independent review drew 200,000 paths with random legs, standing queues and declarations, for the bounds alone. With a true declaration no frame was taken to be younger than it was, and with a false one never by more than the excess, which is [M2b](link-declared-too-long.md).
The limit of 275 ms had also bounded the harm of a false declaration between that and 400 ms, and no longer does.
