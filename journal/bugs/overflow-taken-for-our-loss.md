# The overflow of the peer's picture was taken for our loss

VX2, found by an independent test of [the tally](../jitter.md#the-second-attempt), which caused it. With feedback 1.5 s late, a fall of only the downlink to 250 kbit/s stopped the picture on a clean uplink for 2.5 to 2.9 s.

**Cause.** In a fall that it cannot yet hear of, a sender takes its loss from the peer's picture. Behind a short queue most of that picture overflows, so nearly all our bytes went to repair.

**Fix.** That loss counts for at most the 30% that was assumed before the tally. In three real calls the gap was 0.30 to 0.37 s, against 1.1 to 2.7 s beside them. The figures of the second attempt are from before this bound.

**Test.** `TestAFallOfTheWayBackWithLateFeedbackHardlyStopsOurPicture` has a mean gap of 1.04 s without it, and allows 0.6.

**A lead.** In one round on a disturbed machine, 3 of 7 calls with late feedback stayed under 380 kbit/s to their end, against at most 1 before the tally. `endUnseen` may take a proof from a hiccup. Pauses and short dips did not repeat it.
