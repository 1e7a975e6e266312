# The store hung for good if a refill's only source crashed (K1)

**How it showed.** One node was out, a second refilled, and the third was killed and restarted. They said "refilling" and "catching up" for ever, in 3 of 299 random rounds with real processes.

**Found by** the independent review of `a965b38`.

**Cause.** The first page sets the refill's goal, and could show reports that its source had not synced. After the crash the source could reach that goal only under a leader, and a refilling node does not vote.

**Fix.** A node syncs before it serves such a page.

**Test.** `TestARefillEndsThoughItsOnlySourceCrashes`, which fails without the fix. When the fix was first tried, 0 of 496 rounds hung.

**Cost.** An fsync for each page. What that costs a refill was not measured apart.

**Review.** By reading: the sync follows the read, so it covers the page. A source whose disk is lost, not just unsynced, is a second bad disk if the first was one; otherwise the other two hold the goal's entries and can elect.
A second, independent review wiped one of two living processes under load, and killed the other 0 to 0.4 s after it started, 130 times. The store always came back, and the history was right.
