# A party that waits to change slots is missing from the live list (P10)

**How it showed.** In the play `doors`, seed 638201, `/v1/live` left out a party that had been accepted: 4 answers.

**Found by** the outside check, with real processes.

**Cause.** Two desks gave the last slot to two parties. One gave it back and waited for a sleeper's, and only those in slots were listed.

**Fix.** A desk lists a party that has shown a place and waits for another, until it is seated, hangs up, is removed, or has not asked for 10 to 20 s.

**Test.** `TestAPartyThatWaitsForAnotherSlotIsListed` fails without it. Reruns of that seed showed no such answer.

**Cost.** The list can have more than four parties in a call for those seconds.

**Review.** A further review only read the fix. A party that is refused after it has waited seems to stay listed for up to 10 s, unless it says that it has left.
It did: `TestAPartyThatWaitedAndWasRefusedIsNotListed` fails without the mend, which is that a desk does not list one whose last Hello it refused. Its `party.left` still waits those seconds, since another desk may seat it.
