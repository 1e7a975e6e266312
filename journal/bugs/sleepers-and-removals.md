# A party that had lost its place was forgotten by removals (CX1, CX5)

**Found by** an independent test of the core.

**Cause.** The roster asked who might not know of a removal only among the parties that have places. One that has timed out, or whose name another device took, may be talking all the same, or wake later.

| Id | How it showed | Fix | Test |
|---|---|---|---|
| CX1 | With `--token-life`, a sleeper woke after a removal had been dropped, and talked on with the removed party. | A party's removal is kept while such a stay may have missed it, which is up to a day. | `TestARemovalIsKeptForAPartyThatLostItsPlaceBeforeItWasTold` |
| CX5 | `untold` emptied after 11 minutes, while the removed party still heard the other. | It lists those stays too: for a day, or for an hour once the call has been ended. | `TestAPartyThatHasLostItsPlaceIsUntoldOfWhatItMayHaveMissed` |

Both fail without the fix.

**In an upgrade** a new coordinator may keep a party's removal that an old one has dropped. That changes no seat and no event, since the tokens that it voids have expired and no desk proposes their joins. Endings are dropped as before, because seats derive from them.

**Cost.** A party that crashed before it was told stays in `untold` for a day, since it looks like one that is cut off.

**What is left.** A sleeper is remembered for 25 hours. After that it is in the chosen limit of parties that talk on unlisted, and is not told of a removal that has been dropped.

**Test changed.** `TestPartiesThatWereAllOutOfReachComeBackUnlessTheyWereRemoved` needs its removal dropped, so its two parties are now in different calls.
