# A cluster that was put back from snapshots deleted sealed reports (N3)

**How it showed.** Every disk was put back. The files sealed since the snapshots were the only copies, and the next sweep deleted them.

**Found by** the independent review of `a965b38`.

**Cause.** A file that no manifest names was taken for one whose commit had failed, unless it bore another cluster's id. Snapshots keep the id.

**Fix.** Such a file is deleted only if the store has its last report, with the same id, date and position. Otherwise it stays until its last report's position expires, which its name now gives.

**Test.** `TestAClusterThatIsPutBackFromSnapshotsDeletesNoSealedReport`. Without the fix, 4 of 5 files were deleted.

**Cost.** Each hourly sweep downloads those unnamed files that begin where a named one does. Not measured. Files have other names.

**Review.** By reading: any failure to read either side keeps the file, and an index goes only with its file.
The API does not know the files that are kept, as after a restore.
A second, independent review showed that the file which spans the moment of the snapshots was deleted with its first report, up to an hour before its last was due. `TestAFileThatNoManifestNamesIsKeptUntilItsLastReportIsDue` failed, and passes now.
A third only read that mend: a file goes no sooner than before, and the stranger's name in `TestFilesThatExpireOrWereNeverCommittedAreDeletedAndNoOthers` had to take the new form to be considered at all, so that test is as strict.
