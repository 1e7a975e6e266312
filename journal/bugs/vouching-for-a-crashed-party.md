# A party's false word kept a crashed one's other devices out (CX6)

**Found by** an independent test of the core.

**How it showed.** b crashed. Another party of the call went on saying that it heard b, and each new device of b was refused as in use. b's own device could redial.

**Cause.** A peer's word keeps a place, so that two who talk directly and reach no server are never parted by a newcomer.

**Not fixed.** The cluster gets the same Hellos from the liar as from the honest peer of a b that is cut off. Only b's own signature of something recent could tell them apart, passed on by its peer.
The SDK of `d32179ec` makes none, so its parties would have to be believed as now. That is a new message between parties, and was not built. Removing the liar ends it.

**Test.** `TestAPeersFalseWordKeepsNoNewDeviceOfACrashedPartyOut`, marked.

**What was tried.** Two rules in the judge were built. Each passes the marked test, and each fails `TestASecondDevicePutsOutNoPartyThatOnlyItsPeerHears`, which gives the desks the very same Hellos from an honest peer.

| Rule | Why it was dropped |
|---|---|
| A peer's word keeps a slot from a fifth party, but no name from its namesake. | A second device, or whoever has a copy of the token, ends the talk of a party that reaches no server. That breaks "A place". |
| The same, but only for a newer token. | A backend makes a new token for each page that is opened, so it is nearly the same. |

No other test noticed either, which is why the honest one was added. So no change to the coordinators alone can mend this, and none at all can for a party of `d32179ec`.
