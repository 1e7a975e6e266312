# One lost index kept a restored store shut (N6)

**How it showed.** After a wipe or a restore, one missing object under `_index/` stopped all new reports until its file expired, though the file was sound.

**Found by** the independent review of `a965b38`.

**Cause.** A node that never had a file's records learned what it held only from that index.

**Fix.** It makes the index again from the file, whose blocks the manifest vouches for.

**Test.** `TestOneDamagedIndexDoesNotKeepARestoredStoreShut`, which fails without the fix.

**Cost.** That node downloads the whole file. The bucket's index is not mended, so the next new disk does so too.

**Review.** `TestLargeReportsDoNotMakeTheirNeighboursCostlyToRead` now checks that the two indexes are the same bytes, for a file with uneven parts.

A second review read the change to `TestANewDiskJoinsThoughAFileAndItsIndexAreBothLost`: it is stricter.

**N6b.** With both the file and its index lost, a new disk could not tell a new report from a repeat of a lost one, and stayed unready. It now copies that index from another coordinator.
That one must go through its whole index for each such file, so it is asked only if the file is missing or corrupt, and not while the storage is down. How long that takes with 30 days of reports was not measured.
`TestANewDiskJoinsThoughAFileAndItsIndexAreBothLost` has lost its mark, and now also requires that no lost report is stored again. `TestAnIndexThatIsCopiedInRunsIsTheSame` compares the keys.

After a restore no coordinator had it, and the store stayed unready until that file expired. So a backup now holds the index, as a disk does, and the others copy it from the restored one.
`TestARestoredStoreOpensThoughAFileAndItsIndexAreBothLost` has lost its mark, and now also requires every node to give an error for the lost reports, and to store none again.
`TestARestoredArchiveFindsEverySealedReportWithoutTheBucket` has a file that is only half tidied. A backup grows by about 14 bytes for each sealed report, by calculation: 36 GB for 30 days at 1,000 a second. Its format changed.
A coordinator that is itself still indexing, and so is not ready, can give only as much as it has.

A third review restored backups that were taken while files were sealed, tidied and expired, with an index of more than a page, and found nothing missing: `TestABackupTakenWhileFilesAreSealedFindsAllThatItHolds`.

**What failed.** Opening without the index was thought through, and not built. Reports with tokens newer than the file could be taken, but any call's name may be in it, so no call could be read until it expired.
