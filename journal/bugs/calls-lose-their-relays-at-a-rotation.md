# Calls lost their relays when the fleet key was retired (K81)

**Known** from the manual, which warned of it.

**Cause.** A ticket was renewed only near its token's expiry, and a seated party kept the one that it had joined with for half a day more.

**Fix.** Once the key has been rotated, every check-in is given a ticket of the current key. A party takes only a ticket that ends later than its own, so each rotation adds a second to every ticket. That serves parties of `d32179ec` too.
A party that gets a ticket of another key joins its relays again with it at once. One that missed the rotation keeps its seat, hears no answer to its probes, and checks in after 20 s.

**What we weighed.** A Hello could name its ticket's key, but older parties' would not. The lease could, but a party has none until its token nearly expires.

**Cost.** In a cluster that has ever rotated its key, each check-in's answer is about 800 bytes longer.

**Tests.** `TestACallOutlastsTheRetirementOfItsFleetKey` has lost its mark. `TestACallKeepsItsRelaysThroughARotationOfTheFleetKey` bounds the gaps, and then kills the relay. Both fail without the fix.
