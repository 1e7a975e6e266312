# An empty, full or hung disk, or a restore, let a removed party back in (A2, K4, K5, V2)

**How it showed.** A coordinator that was wiped while it could not reach its peers gave a removed token a badge and the call's key, and that party played 963 frames (play `split`).
The documented restore forgot every removal. A coordinator whose disk hung or was full stopped learning of them.

**Found by** the independent review of `a965b38` (A2, K4, K5), and later reviews and checks.

**Cause.** Removals were in a file of their own, which no refill or backup knew of. A coordinator served Hellos whatever that file lacked, and copied more only as fast as it could save.

**Fix.** A removal goes through Raft as a report does, and is a third run in the archive, so refills, backups, restores and `accept-loss` carry it. The file is gone.
Hellos are answered from memory. Coordinators still follow each other's memory, since one with a bad disk applies nothing from the log.
After a start a coordinator refuses older tokens until its store has caught up, or it has copied all of one that is past this itself. Meanwhile its Welcomes say so, and their parties meet no older token.

**Test.** `TestACoordinatorWithAnEmptyDiskLetsNoRemovedPartyIn`, `TestARemovalOutlastsABackupAndRestore`, and those whose disk hangs or is full in `internal/coordinator/removed_test.go`.
Those two made the old file fail. They now make every write of the store fail, and allow no Hello to be taken meanwhile. `TestRemovalsOutlastARestartAndATornWrite` went with the file, and `TestARemovalOutlastsEveryDiskAndEveryMemory` takes its place.
`TestTwoEmptyCoordinatorsDoNotVouchForEachOther` and `TestACoordinatorThatHasLostItsRemovalsBringsNoRemovedPartyTogetherWithANewOne` fail with only the first fix that was tried. Rerun, the play `split` admitted no removed party.

**Cost.** **A coordinator that restarts alone sets up no call for older tokens, for as long as it is alone**, and nobody joins an older call through it. Nor does any, if all have restarted and the store stays shut.
With three in one process, older tokens waited 57 to 79 ms after one was wiped, and 1.2 to 1.8 s after all were restarted (five runs each). A `DELETE` took 5 ms at the median, and now needs a leader.
A million removals take 5 s to load and 370 MB. The archive, its pages and backups have a new format, and the old ones are not read: the test of reading them went too.

**What failed.** For V2, below, a coordinator that is alone was made to doubt the tokens of the first five minutes after its start too, which is as far ahead as a token may be dated.
It then sets up no call at all for that long, against the promise that any one does: `TestTwoEmptyCoordinatorsDoNotVouchForEachOther` and `TestACoordinatorThatHasLostItsRemovalsBringsNoRemovedPartyTogetherWithANewOne` failed. That was undone.

**Review.** The first fix waited for any one peer's list. Two empty coordinators then satisfied each other after a restore. And a doubting coordinator still took a new token, without the call's removals,
so a removed party that had kept its badge heard the newcomer: 390 frames in 8 s. Both are mended, as above.
A second review read the following of lists, for five nodes and for cuts in one direction, and found nothing more. The rewritten tests of the list are as strict as before.
`TestReportsAndRemovalsSurviveEveryFaultWithThreeAndFiveWhileSealing` came of the store's review. Removed parties knock at every process through kills, pauses, cuts, and empty and old disks, two at once with five. None got in after a 204, and no removal or report was lost.

**Fix, for a token that is dated ahead (V2).** Whether a token is older than the start goes by its `iat`. So a coordinator that was wiped and alone took a removed token that was dated after its start, by a backend whose clock is ahead, or because its own is behind.
Now an empty disk goes by no date: it admits nobody until it has caught up, as it answers for no report. A file, `caught-up`, tells such a disk from one that only restarted.
`TestACoordinatorThatIsWipedAndAloneKeepsOutATokenThatWasDatedAhead` was marked, and passes. It and `TestTwoEmptyCoordinatorsDoNotVouchForEachOther` had a newcomer admitted first, and now only wait for an answer:
no rule could admit a token dated one minute ahead and refuse one dated two. `TestACoordinatorThatHasLostItsRemovalsBringsNoRemovedPartyTogetherWithANewOne` now has an old disk, where it had an empty one, so that it still admits its newcomers. The fixture of `TestCallsAreSetUpWithoutAQuorum`, whose peers never start, is given the file.
**The cost is that a coordinator with an empty disk sets up no call while it is alone**, and that none does after all disks are lost, until the store is restored. `TestACoordinatorThatRestartsAloneWithItsDiskSetsUpNewCalls` holds the rest. Rerun, the play `split` (seed 13655) broke no promise.
An independent review found no first start, cluster of one, restore or change of size that waits for good, by reading and by their tests. A first start does now set up no call until every coordinator is there. The tests that changed refuse all that they did.

**Still open.** The same with an old disk (V2b, `TestACoordinatorThatIsAloneWithAnOldDiskKeepsOutATokenThatWasDatedAhead`). Here two promises conflict. Take a coordinator that restarts alone, and is shown a token dated ten seconds later.
In one history a right clock has just made it, and any one coordinator must set up calls. In another a fast clock made it earlier, it was removed, and the disk was rolled back. The disk, the clock and the request are the same in both, so one promise must fail.
To refuse would stop all new calls for five minutes after any lone restart, with every clock right. We admit. The wearer meets only parties that reach no other coordinator, by no relay that knows.
Relays [carry new removals](removal-at-a-cut-off-coordinator.md) to it, but not one that it once had.
