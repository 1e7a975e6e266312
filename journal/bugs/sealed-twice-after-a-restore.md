# A restore, or a change of size, left reports twice in the bucket (G8)

**How it showed.** After six changes between three and five coordinators, 72 of 1,747 reports were in two files, whose names differed only in the cluster's id. The API was right.

**Found by** an independent review of the operator's procedures.

**Cause.** A restored cluster has a new id, so it sealed again under another name what its manifests lacked. It deleted no file of the old id's, since a later backup may name it.

**Fix.** Before it uploads a file, the leader looks for the same one under an earlier id of its cluster's, and takes that name.

**Test.** `TestReportsThatAreSealedAgainAfterARestoreAreInTheBucketOnce` had 40 rows for 20 reports without the fix. The review's case now has none twice, of 1,741.

**Cost.** One listing of an hour's folder for each file.

**What failed.** At first files were named only by the half of the id that a restore keeps. An independent review showed that a sweep then deleted a file which another backup named.
That was undone: `TestARestoredClusterDeletesNoFileThatAnotherBackupNames` failed with it.

**The file that spans the backup's moment** was left beside a new one. The leader now takes it, if it starts with the very reports that are to be sealed and the store lacks the rest, and the manifest names only those. Nothing is written or deleted.
`TestAFileThatSpansARestoredBackupsMomentRepeatsNoReport` has lost its mark, and now also reads the reports back. `TestARestoredClusterTakesTheStartOfAFileOnlyIfThatHasItsReports` has the cases that must not take it.
It costs three downloads of that file. Its index has too much for that manifest, so a coordinator that needs one makes it from the file, with a warning.

**Still open.** G8b: the restored cluster's files end elsewhere than the old ones, and an old one is the shorter or repeats only what the store has (`TestARestoredClusterThatMakesALongerFileRepeatsNoReport`, marked).
To delete the old file is the attempt that failed above. To end each new file where an old one does was not built.

**Tried.** An independent review's three restores on real processes left ten reports unreadable with the first fix, twice of two, and none with the present one. It read the change to `allSealed`, which checks what it did.

**Review.** An independent review restored real coordinators six times from four backups of branching histories, and killed one after each. Every backup's reports could be read, and no two files had the same range. The case of the deleted file now passes.

**The spanning file, tried.** On real processes an independent review restored 24 times, 8 of them from snapshots, with new reports, killed leaders and a wiped coordinator after each. Every read, listing and repeat was right, and no file changed or went. But when one bit of the spanning file was flipped, to one that Parquet's reader cannot take, each leader panicked, in 2 runs of 2. Before the fix none did.
The digest in a file's name is now checked before it is parsed. `TestADamagedFileThatNoManifestVouchesForIsNotParsed` fails without that, and with real processes no leader then died.

**Full files.** By an independent reading, a whole file is read only up to 48 MB, and one that was ended for its size is a little longer. It is then not reused, and its reports are sealed twice as before. That has no test. A higher limit on that read has not been tried.

**Since replaced** by [one chain of files](../bucket-is-one-chain.md), which ends G8b. The tests named here went with the code that they tested.
