# After a million removals, backends could never remove again (N4)

**How it showed.** With a million removals that had all expired, `DELETE` still got 429.

**Found by** the independent review of `a965b38`.

**Cause.** The list forgot only when something was added, which a full list refuses.

**Fix.** It forgets as time passes, by the earlier of the coordinators' middle dates, and only once the store has opened.

**Test.** `TestAFullListOfRemovalsEmptiesThoughNothingIsAdded`, rewritten for the list that has no file. Its first form failed without the fix. `TestRemovalsAreCopiedByARefillAndABackupUntilTheyLapse` covers the disk.

**Cost.** None.

**Review.** The first fix forgot by the node's own date. In the play `nodedates`, a coordinator that was 45 days ahead forgot a removal for good, and took its token. With the fix, the play `nodedates`, whose nodes' dates are wrong by up to 45 days, broke no promise.
A second review only read the code. Once a node has heard one other's clock, one date that is ahead cannot make it forget early. Nothing was found.
A third held the list against a model through 300,000 random steps, with a date that also goes back and a follower that pages. Its length was always right, and the follower missed nothing.
By reading: the thief of a backend's key can fill the list in some hours, and until those removals lapse only an operator can add one, even once the key is out.
