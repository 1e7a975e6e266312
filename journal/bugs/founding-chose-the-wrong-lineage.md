# A founding chose the older of two lineages

**How it showed.** Two of three disks were wiped while the third was down, and those two began afresh and committed. The third came back just as one of them went. The founding took its state, and the sound disk's entries were lost.

**Found by** an independent review of [the founding](../roster-group.md), before any release.

**Cause.** With one node in each lineage, the higher ballot won. Ballots of different lineages mean nothing to each other.

**Fix.** A lineage that a majority hold wins, and otherwise the one that was last in use.

**Test.** `TestAHistoryThatBeganAfreshIsKeptOverTheOneThatItReplaced`.

**Also tried: far too little CPU.** Three copies of the package's tests under the race detector on four cores, some 200 nodes at once, form no group within a minute. One copy passes. TLS handshakes are the largest part of the profile.
Slower polling and a rest between foundings did not change that, and stay only because they ask less of a stuck cluster. Giving handshakes 10 s, and beginning none while four were late, did not either, and was taken out.
