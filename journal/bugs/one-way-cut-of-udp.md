# A party was silent for 16 s when only its outgoing UDP stopped (CB3)

An independent test of the core found it, in `d32179ec` too. A cut both ways cost 1.1 s.

**Cause.** TLS was tried only once nothing had been heard by UDP, and the relay went on forwarding the other's media until it forgot the lane. The choice of a lane to bench made the same mistake.

**Fix.** Hearing a peer counts only while a path on that lane is open both ways. Sound is back in 1.5 to 1.8 s at a round trip of 50 ms, which is still over the 1.5 s of a failover. An uplink that stalls for a second now draws a TLS handshake, as an outage both ways did.

**Test.** `TestSoundIsSoonBackOverTLSWhenOutgoingUDPStops` fails without it.

**What failed.** The second that it waits is to sit out an outage, and a party that goes on hearing its peer has none. So we had it wait only 0.4 s and a round trip then. Sound was back in 1.0 to 1.4 s, and 160 ordinary calls were no worse (+0.06 ± 0.09 points).
But a deep queue in the uplink looks just the same, and drew a TLS lane too. `TestLedgersSettleOnceADeepQueueIsLeftToDrain` failed, and so did one fleet's failover, so it was undone.
`TestAOneWayCutOfUDPCostsNoMoreThanAFailover` is expected to fail.
