# A full disk hid another's rollback, and slow background syncs shut the store (GA1, GA2, GA3, GA4, GA5, GA6, GA7, WI1)

**Found by** an independent test of the changes to the gate.

**GA1.** One disk was rolled back while another coordinator restarted on a full one. The store opened without 50 acknowledged reports. A log that waited for room to open told its peers nothing, and only it knew
that the other was old. It is now read before it is opened, which needs no room. [The design](../sick-disks.md) has the cost: a wait where there was a loss, and a log that is read twice at each start.
`TestANodeThatRestartsOnAFullDiskStillShowsUpAnOldOne` shows it.

**GA2.** With tables that took 2.5 s to sync, nothing was acknowledged for seconds at a time. The mend of DI3 had made a node unfit for any slow file operation, though nobody waits for those.
Only reads and waits for room now count, and a new history's snapshot after 10 s. So a founder whose writes hang is given up 8 s later. `TestATableThatIsSlowToSyncShutsNothing` shows it.

**GA3, GA4, GA5.** After all three restarted, two sound nodes waited for the old leader's full or slow disk, and did not name a slow one. A restart made a node forget who had its last entries.
The mend of GA1 made that commoner. It now saves that as it stops, or once it has no leader, which costs one write. `TestTwoSoundNodesElectALeaderThoughThatOneHasRestartedToo` shows it. The wait remains if it crashed or could not write first, or if another disk is bad.

**GA6.** GA1 came back if there was no room even to take the folder's lock. That first reading now does without it. GA1's test covers this.

**GA7.** No call started while a founder hung in a file of the roster's own, which nothing timed. All of a founder's or joiner's work on a snapshot now is.
`TestAFounderWhoseMachineHangsHoldsUpNoSoundMajority` shows it.

**WI1.** A second independent test lost the same reports when the disk was read-only, or a sync failed as it opened, since a failed node kept back what it had read. It now tells that too, and the store stays shut.
`TestADiskThatFailsAsItOpensStillShowsUpAnOldOne` shows it.

**A log too damaged to read** hid the rollback in the same way. The reports are in another database, which says how much was committed. That is now read when the log cannot be, and the store stays shut.
`TestANodeWhoseLogIsDamagedStillShowsUpAnOldDisk` shows it.

**What no design can mend.** If both databases are unreadable, or the node runs `d32179ec` on a full disk, it says only that it has failed. Take a power cut at the moment of the snapshot, which ruins that one disk.
The other two disks and every message are then the same as after the rollback. The store must open in that case, since one disk is all that was lost, and so it opens in both.
