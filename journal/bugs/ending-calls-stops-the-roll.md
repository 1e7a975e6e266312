# Ending calls stopped every roll call (D9)

**How it showed.** At 18 removals a second, a newcomer was granted a talking party's place.

**Found by** the independent review of `a965b38`.

**Cause.** Removals' summonses filled the room for all summonses.

**Fix.** They are counted apart, and bounded by the rate of removals.

**Test.** `TestEndingOtherCallsDoesNotStopTheRoll`, which fails without the fix.

**Cost.** A relay's answer can hold 1,024 more summonses. Not measured.

**Review.** By reading: the count rises and falls by the same test, and summoning again does not add to it. The summonses for a key that was taken out use only half of the room. Nothing was found.
A second review ran the test with 20,000 other calls waiting to be summoned for a revoked key as well. Nobody lost a place.
