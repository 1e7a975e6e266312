# The documented change from three coordinators to five lost reports (K3)

**How it showed.** With a second between the backup and the stop, 369 of 675 acknowledged reports were gone.

**Found by** the independent review of `a965b38`.

**Cause.** The page said to back up, stop and restore. A backup needs a running cluster, which goes on acknowledging.

**Fix.** [Another procedure](../../docs/coordinators.md#change-between-three-and-five-coordinators): stop all but a bare majority, so that nothing is acknowledged without each of the rest, and found the new cluster on one of their folders.

**Test.** `TestChangingTheNumberOfCoordinatorsLosesNoReport`, whose `carryOver` is the procedure and changed with it. With the old one it lost 8 of 64.
`TestNoDocumentedProcedureLosesWhatWasAcknowledged` goes from three real processes to five and back, under reports, joins and removals, with sealing on.

**Cost.** The store is shut from the last stop until the new cluster has refilled and elected. The command is still named `accept-loss`.

**Review.** By reading: "ready" is at most 2.5 s old, so after 3 s it speaks of the bare majority; taking a node out meanwhile does not shrink a quorum; a coordinator that was already dead leaves the rest unready, and the procedure waits.
Run under load, it [lost joins' webhooks](webhooks-lost-with-new-disks.md). The page now says to keep the folder of the one that was stopped last, and the old folders until the end.
A later, independent review went from three to five and from five to three under six writers, stopping each of three nodes first, and founded the new cluster on the first and on the last folder that was stopped. In all twelve, of 413 to 673 acknowledged reports none was lost or listed twice.
