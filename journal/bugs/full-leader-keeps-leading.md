# A leader whose disk was full kept leading, and nothing was acknowledged (S20)

**How it showed.** Some seconds after the leader's disk filled, the other two acknowledged no report until room was made on it: 3 of 6 runs with reports that compress well. Nothing was lost.

**Found by** an independent review of the coordinators.

**Cause.** Only a stalled write to the log made a leader fall silent. If the archive ran out of room first, Raft waited for it and wrote no more to the log, while the heartbeats went on.

**Fix.** A node is unfit too while one entry has taken 2 s to apply. That covers an archive that hangs as well. A wait for a refill does not count.

**Test.** `TestALeaderWithNoRoomForItsArchiveIsReplaced` has no acknowledgement in a minute without the fix. In the review's case, run once each, the old build stopped for the 44 s that it was watched, and the new one elected another leader and went on.

**Cost.** A leader whose archive holds up one write for 2 s under load is now replaced. That was not seen.

**Review.** An independent review filled one, two and all three disks of real coordinators under load, with kills and pauses. Acknowledgements went on within about 3 s of a majority's having room, and none of 16,407 was lost. The replaced leader's status still says `leader`, though not ready, until it has room. The changed helper, `sickDisks`, is as strict as it was.
