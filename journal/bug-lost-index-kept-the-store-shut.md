# One lost index kept a restored store shut (N6)

**How it showed.** After a wipe or a restore, one missing object under `_index/` stopped all new reports until its file expired, though the file was sound.

**Cause.** A node that never had a file's records learned what it held only from that index.

**Fix.** It makes the index again from the file, whose blocks the manifest vouches for.

**Test.** `TestOneDamagedIndexDoesNotKeepARestoredStoreShut`, which fails without the fix.

**Cost.** That node downloads the whole file. The bucket's index is not mended, so the next new disk does so too.

**Review.** `TestLargeReportsDoNotMakeTheirNeighboursCostlyToRead` now checks that the two indexes are the same bytes, for a file with uneven parts.

**Still open.** N6b: with both the file and its index lost, a new disk cannot tell a new report from a repeat of a lost one. It stays unready, and names the file, until that is put back or expires.
`TestANewDiskJoinsThoughAFileAndItsIndexAreBothLost` is marked. While another coordinator has its disk, the index could be copied from there; that was not tried.
