# One flipped bit on one disk became a signed webhook (G5)

**How it showed.** A bit flipped in a waiting webhook's file, so that 8,990 frames played became 9,990. That coordinator signed and sent it, and the others then skipped their sound copies.

**Found by** an independent review of the coordinators.

**Cause.** The spool had no checksum, so only damage that broke its JSON was noticed. Nor had its cursor, the places or the queue of stays, from which a false join or stay could come.

**Fix.** Each line of those files ends in a CRC. One that fails is treated as if it had been lost: reports are read from the store again, and the other coordinators have the rest.

**Test.** `TestAnEventWithAFlippedBitIsNotRead`, `TestAPlaceWithAFlippedBitIsNotRecalled` and `TestAStayWithAFlippedBitIsNotStored` fail without the fix. The cursor has no test of its own.
`TestAStayIsInTheQueueUntilTheStoreHasItWhateverCrashes` now writes its file in the new format. In the review's case the receiver now gets the true report.

**Cost.** Nine bytes a line. Those files' formats changed, and so did the webhooks in a backup: the old ones count as damaged.

**Tried.** An independent review flipped the spool's bit again on real processes, and the true report came. Every acknowledged report was told through 130 kills, restarts and wipes, and so were 60 that waited in a restored backup. It only read the places' and stays' checksums. The changed test is as strict as it was.
