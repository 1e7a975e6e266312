# An expired token chooses the relays of two who talk (P8)

**How it showed.** Nobody had had the lowest slot. A former party greeted from it as a new run each second, and listed relays that it made up.
The pair took it for their leader, and sent 125 to 226 packets to those addresses in 15 s: 8 of 8 simulated calls. The longest gap, through a failover, was still only 153 ms.

**Found** during the fixes or their review.

**Cause.** A greeting's route was believed until its run's badge had been turned away, and a run need never show one.

**Fix.** A party that is talking believes it only once the run has shown a good badge, as a newcomer does in its offer.

**Test.** `TestAFormerPartyCannotLeadThoseWhoTalkAstray` fails without it.

**Cost.** A latecomer in a lower slot than those who talk is found by its note or its seat, as one that takes a used slot already was. The time was not measured.

**Review.** A further review read the fix, and found nothing beyond what is open below. It ran no attack of its own.
What it left open, a party that was not yet talking or an overheard badge, went when [greetings ceased to carry whereabouts](former-party-learns-addresses.md).
