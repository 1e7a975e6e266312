# A declared delay that could not be true was replaced by a guess (M2c)

**How it showed.** In an independent review of [M2](default-long-delay.md) and [M2b](link-declared-too-long.md). A link of 10 ms behind a queue of 400, declared to take 238, played 1,243 frames late, at over 500 ms.
One whose round trip had been given for one way played 1,075 late. Nobody was told.

**Found by** an independent review.

**Cause.** A declaration of over half the round trip was known to be false, but the link was then taken to be about even, which nobody had said.

**Fix.** Such a declaration, or one of 400 ms or more, declares nothing. `Unproven` says that it is not believed. The round trip may be short by 10 ms, for coarse clocks.

**Test.** `TestADeclarationThatTheRoundTripDisprovesPlaysNothingLate` has both cases, and fails without the fix.
`TestAQueueThatChangesDirectionOnADeclaredLinkIsFoundOut` now times its link at 550 ms, for 540, or its declaration of 275 would be at the very edge of belief. That makes the delay which it assumes 275 ms, for 245, and so it is stricter.

**Cost.** A satellite that is declared more than 5 ms over half its round trip plays nothing until the figure is put right, unless its device knows the time. A true declaration is used as before.

**Review.** An independent review worked through honest links. None is disproved by 238 ms or by its true delay, since no round trip is shorter than twice that; but [one across a leap could seem so](replayed-relay-clocks.md).
The changed test also passes at 540 ms, as it was, and now has both. A page has one network, so one that began on a short link believes no declaration later in that call, as before.
