# A capped call stayed on a metered network

NE6, found by an independent test of a party's networks.

**Causes.** A metered network was priced by the byte, so under 500 kbit/s a move never gained its margin. With that mended, the new test showed that the other direction still stayed: a picture at the floor keeps a cap just too spent for a probe, so the free network was never seen to be back.

**Fix.** A metered path has a toll for each frame, and a call on one may probe a free one at some cost to its picture. Allowing those probes on any second network took a capped picture from 172 to 148 kbit/s, so it is not done.

**Test.** `TestACappedCallLeavesAMeteredNetworkThatNoLongerHelps`.
