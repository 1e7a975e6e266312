# The copy of a full disk's log was tried only once (GB3)

**Found by** an independent test of the mend of WI2.

**How it showed.** A full coordinator with the longest log was restarted between answering a peer and being asked for its last entries. No report was acknowledged until it had room, or that peer restarted.

**The cause.** The peer passed its gate without the copy, and nothing is copied once Raft runs.

**The fix.** After a failed copy a node asks its peers again. It stays at its gate for as long as the copy fails and no sound disk could win an election. To the gate's model that is a crash after one write, and it loses nothing.
Telling a refusal from a broken connection would not do, since a coordinator that is starting refuses too. One of `d32179ec` is known by its answer, and is not asked.

**What it cost.** One more survey, after a failed copy that was not needed.

**Test.** `TestACopyOfTheLongestLogIsTriedUntilItIsMade`.
