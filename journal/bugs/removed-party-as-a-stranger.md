# A removed party came back as a stranger (OF2)

**Found by** an independent test of the operator's tools. `d32179ec` has it too.

**How it showed.** A call had moved relay, and a party was removed while one coordinator lagged by 0.3 s. In 1 or 2 calls of 10, its peer was then told that it was in the call and out of reach.
The peer's report gained a stream that was frozen for the whole call, so `explain` called a good call 33% bad.

**Cause.** The lagging coordinator's Welcome had a note of that party which the peer had not read. A stay that has a note and no slot at its peer is taken for one that has yet to be met.

**Fix.** An account remembers that its stay was met and has gone for good, and is then no stranger. That holds for a stay whose key was taken out too.
We did not drop such notes, since one may still hold a goodbye.

**Test.** `TestAPartyThatWasPutOutIsNoStrangerThoughADeskThatLagsHasANewNoteOfIt` fails without it, for a removal and for a key. With real processes, 1 call of 10 showed it before, and none after.
