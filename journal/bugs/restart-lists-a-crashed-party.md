# A restart listed a crashed party again (G7)

**How it showed.** A party crashed, and ten minutes later its `party.left` came and its call gave 404. One coordinator restarted, and all listed it again for five minutes. Each restart did so, for 12 hours.

**Found by** an independent review of the coordinators.

**Cause.** Dropping it was not written to the file of places. And a place that was read back was listed for five minutes from the start, however old the news of it.

**Fix.** The drop is written. A place keeps when a silent party was last heard, and one that is read back is listed only until ten minutes after the last news of it. That covers a coordinator that was down at the drop.

**Test.** `TestARestartDoesNotListAgainAPartyThatCrashed` fails without the fix. The review's case now stays 404 after the restart.

**Cost.** After all have been down for over ten minutes, a party is not listed until it checks in. `complete_since` says so already.

**Tried.** An independent review read it, and on real processes restarted a coordinator after a crashed party's drop: all three still gave 404. A party that was still there stayed listed through restarts of one and of all.
