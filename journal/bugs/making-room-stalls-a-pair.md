# A party that is asked to make room loses its peer for 20 s (Z6c)

**How it showed.** In an independent review of [making room](slots-that-clash-at-a-restart.md). One honest offer, made while a peer had been silent for 2 s, parted the two until the test ended 11 s later.
So did repeated offers with another call key, a false badge or no ticket.

**Found by** an independent review.

**Cause.** For 20 s after a move a party meets only the peers that it heard just before. A silent peer was not among them, and nor was anyone if the next offer came as it was going back from a failed move.
The time that it allowed took no account of the link, and grew to 3 s.

**Fix.** It keeps every peer, and waits only for those that it heard. It moves only while it hears one, on a grant that fits, and not within 5 s of a failure. It keeps its own date and relays.
The time allowed follows the round trip. If it could not be back within the 5 s for which its slot is kept, it tells the coordinators that it is fixed.

**Test.** `TestNoOfferOfRoomStallsThoseWhoTalk` and `TestAPartyThatIsAskedForRoomLosesNoPeerThatIsSilentJustThen` failed, and pass. `TestPairsOnLongLinksJoinUpOrElseAreLeftInPeace` covers long links.

**Cost.** Groups whose mover is over 360 ms from a peer and back, or 160 ms over TLS, no longer join up by themselves. They are told `Apart`, and join when one dials again. The allowance for TLS was not measured.
