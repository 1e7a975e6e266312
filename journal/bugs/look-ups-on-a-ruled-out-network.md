# Names were looked up by a network that was ruled out (NE12)

**Found by** an independent test of networks, which saw the coordinators' names on `cell0` when only `wlan0` was allowed.

**Cause.** Four places asked the system, which goes by its own routes.

**Fix.** One function asks it, and only if the routes to its name servers leave by allowed networks. Otherwise those networks ask, past systemd's stub if there is one.

**Cost.** A party whose only name server is on a ruled-out network must have addresses, or remember them. Another local forwarder, and a phone whose application names no server, are still asked.

**Beside it.** The prefix of NAT64 came from the quickest name server, which may have no DNS64: a slower one's is now awaited, for up to a second.
Two more were mended from reading, and have no test. A watch by UDP tried only its first way, and a quick answer could be noted as none.

**Tests.** `TestANetworkThatIsRuledOutCarriesNothing` and `TestAQuickNameServerWithNoDNS64HidesNoPrefix`.

**Review (HE1, HE2, HE3).** An independent test with a real systemd-resolved broke the first fix three ways. Only three of its servers were asked. It asks each by that server's own network, whatever the routes say, so it is now passed by whenever a ruled-out network is up.
And a forwarder at another of the machine's addresses passed for one on a ruled-out network. `TestAPartyThatRulesOutANetworkPassesSystemdsStubByAndNoOtherForwarder` has all three.

A later test (CX8) found that a ruled-out network with a name such as `br-lan` was passed over as virtual, and systemd asked by it. Every interface with an address now counts, so a machine with a container's bridge passes systemd by too.
