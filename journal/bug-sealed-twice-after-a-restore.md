# A restore, or a change of size, left reports twice in the bucket (G8)

**How it showed.** After six changes between three and five coordinators, 72 of 1,747 reports were in two files, whose names differed only in the cluster's id. The API was right.

**Found by** an independent tester of the operator's procedures.

**Cause.** A restored cluster has a new id, so it sealed again under another name what its manifests lacked. It deleted no file of the old id's, since a later backup may name it.

**Fix.** Files are named only by the half of the id that a restore keeps. The same reports then make the same file.

**Test.** `TestReportsThatAreSealedAgainAfterARestoreAreInTheBucketOnce` had 40 rows for 20 reports without the fix. The tester's case now has none twice, of 1,803.

**Cost.** Files' names changed, and those from before are read, but never swept. If a restored cluster cuts its files elsewhere, as with another `--seal-after`, it may now delete an old one whose reports it all has. A later backup would then name a file that is gone.

**Still open.** G8b: the file that spans the backup's moment (`TestAFileThatSpansARestoredBackupsMomentRepeatsNoReport`, marked). To delete it would lose its later reports, and to write it anew without the earlier ones would spoil it for a later backup.
