# Where UDP reached a coordinator but no relay, the first picture took 4 s

**How it showed.** Behind a firewall that passes UDP to some hosts or ports only, in the tests of [names and proxies](../names-and-proxies.md).

**Cause.** The mirror's answer made the lane count as one that had worked. Silence on such a lane is nearly always an outage, so TLS was tried only after 4 s.

**Fix.** Only a relay's answer shows that UDP reaches the relays. Until one has come, TLS is tried a round trip and 400 ms after they were first asked.

**Test.** `TestACallStartsSoonWhereUDPReachesOnlyTheMirror` wants media within 1.2 s of joining, and fails without the fix.
