# A party behind a NAT's pool of addresses heard nothing, though its direct path worked (P16c)

**How it showed.** Its NAT showed its peer another host than it showed the mirrors. When the relays became too far or too thin, nothing played toward it for all 23 s. Before [the fix for P16](copies-that-come-first.md) the call had no gap.

**Found by** an independent review of recent fixes, with real processes.

**Cause.** That fix kept a direct path from any host that the peer had not named, while a relay passed Presences.

**Fix.** The party behind the pool can prove the path, since its peer's host is the named one. Once it says that it sends by it, the peer may prove any host, unless it has proved a named one (`peer.shuns`).
An eavesdropper cannot say that for it, and where there is no pool the named host is proved first.

A second review found that a party which only listens never says so, and still got nothing. For such a party any host will do from the start.

**Test.** `TestAPartyBehindAPoolOfAddressesHearsDirectlyWhenTheRelayIsTooFar` and `TestAListenerBehindAPoolOfAddressesHearsDirectlyToo`. The tests of P16 pass unchanged.

**Cost.** An eavesdropper with a quicker way can again pose as the pool, and stall such a party, or any listener: nothing tells the two apart (P16b).

**Not built.** To allow any host once the picture has stalled would open every call that ever stalls to the eavesdropper.

**Review.** An independent review ran it on real processes. A party behind a pool that talks had no gap, with far relays or with only their way toward it policed. One that only listens had nothing for all 19.5 s, in both of two calls. Since that was mended, four such calls with far or thin relays had no gap. No eavesdropper was tried.
