# A party's false word kept a crashed one's other devices out (CX6)

**Found by** an independent test of the core.

**How it showed.** b crashed. Another party of the call went on saying that it heard b, and each new device of b was refused as in use. b's own device could redial.

**Cause.** A peer's word keeps a place, so that two who talk directly and reach no server are never parted by a newcomer.

**Not fixed.** The cluster gets the same Hellos from the liar as from the honest peer of a b that is cut off. Only b's own signature of something recent could tell them apart, passed on by its peer.
The SDK of `d32179ec` makes none, so its parties would have to be believed as now. That is a new message between parties, and was not built. Removing the liar ends it.

**Test.** `TestAPeersFalseWordKeepsNoNewDeviceOfACrashedPartyOut`, marked.
