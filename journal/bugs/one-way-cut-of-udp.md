# A party was silent for 16 s when only its outgoing UDP stopped (CB3)

An independent test of the core found it, in `d32179ec` too. A cut both ways cost 1.1 s.

**Cause.** TLS was tried only once nothing had been heard by UDP, and the relay went on forwarding the other's media until it forgot the lane. The choice of a lane to bench made the same mistake.

**Fix.** Hearing a peer counts only while a path on that lane is open both ways. That had sound back in 1.5 to 1.8 s at a round trip of 50 ms, which is still over the 1.5 s of a failover. The second that it waits is to sit out an outage, and a party that goes on hearing its peer has none. So it then waits only 0.4 s and a round trip, as on a new network, and sound is back in 1.0 to 1.4 s.
A cut of the way in looks like an outage, and takes 1.4 to 1.5 s.

**Cost.** An uplink that stalls for 0.7 s draws a TLS handshake.

**Test.** `TestSoundIsSoonBackOverTLSWhenOutgoingUDPStops` fails without it.
