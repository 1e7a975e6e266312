# A former party learns the address of whoever waits next (P7)

**How it showed.** A party whose token had expired sat at the relay, in a call that nobody had ended. The next caller greeted it, and it sent straight to that caller's address.

**Found** during the fixes or their review.

**Cause.** Greetings, which the call key opens, carried whereabouts. And a party sent probes, from its own address, to any address that a greeting named.

**Fix.** Whereabouts are neither told to a run nor taken from it until it has been accepted. Before that they come only in notes, which coordinators pass between those who may meet.
That also removes what was left of [P8](former-party-chooses-relays.md): no greeting names a relay.

**Test.** `TestAFormerPartyDoesNotLearnTheAddressOfOneThatWaits`, the first case, failed and passes.

**Cost.** Two who get no note of each other, and meet at a relay, look for a direct path a round trip or two later. That was not measured. Greetings are shorter, which drew the simulated calls anew.

That tipped tests which passed by chance, and they are marked. Each fails under placebos without this change too.

| Test | Placebos that fail it without the change |
|---|---|
| `TestRandomCallsBreakNoPromise`, seeds 33 and 59 (T3). Seed 2 now passes | 1 of 12, and 8 of 48 |
| `TestTheFloorHoldsOnAnyPathAndWithLateFeedback`, with late feedback and across an ocean (F5) | 2 of 3, and 1 of 24 |
