# A snapshot that arrived twice undid the membership (K12)

**How it showed.** Only in a test, which made the late copy by hand. A node that had just been let back believed that it was out, and would not stand for election.

**Found by** the independent review of `a965b38`.

**Cause.** The library takes a snapshot with an equal index again, and goes back to the members that it names.

**Fix.** The transport answers such an offer itself.

**Test.** `TestASnapshotThatArrivesTwiceDoesNotUndoWhoIsAMember`, which fails without the fix.

**Cost.** None.

**Review.** By reading: the answer is true, since all up to a mark is committed and on disk, and it tells a deposed leader the newer term. Two copies that pass the check together are taken one straight after the other, with no entry between to undo.
A later, independent review had eight senders repeat the old snapshot every 3 ms, from before the node started until after it was let back. It stayed a member.
