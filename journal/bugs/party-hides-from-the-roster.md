# A party left the roster and went on listening (CB4)

**Found by** an independent test of the core.

**How it showed.** A party blocked the coordinators, dialled again as the same device, and hung that up. The backend was told that both stays had left, and the first still heard the call.

**Cause.** Peers were told only of the last holder of each slot, and never that a stay had been replaced for good.

**Fix.** They are also told of each earlier stay that is over for good, unless its device has a later one in the call. `TestPeersAreToldThatAStayIsOverThoughItsSuccessorCameAndWent` shows it. It needs no new SDK.

**What is left** (`TestAPartyThatAPeerHearsIsListedOrPutOut`, marked). A party can still hide if it falls silent, lets *another* device take its name and leave, and then talks on. It looks like an honest sleeper that cannot reach a coordinator, which must be let talk.
The roster could list it again on its peers' word, but then a peer could bring back one that had crashed. That was not built. A desk also remembers only a call's last eight stays. A `DELETE` by name stops a hidden party.
