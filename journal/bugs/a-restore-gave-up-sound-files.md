# A restore gave up sound files

DI1 (US1, OU2), OU1, OP3, OP4, OP11, OP14, OP16, OP18, DI5, PR10, K3, K44, K45. Found by independent tests of the operator's tools, of bad disks and buckets, and of other people's software. The K ids were known.

**How it showed.** After a restore, sealed reports were 404 though their files were sound, mostly while `status` exited 0.

**The cause.** The bucket was compared with the store once, and one missing answer was taken for the fact. [The design](../every-file-is-accounted-for.md) that replaces it has the costs, and what failed.

| Id | What was believed | The fix | Test |
|---|---|---|---|
| DI1 | A proxy's 404 or page, half an error, or one listing | Only S3's own answers count, and a file that was passed over is asked for until it expires. | `TestAProxysAnswerIsNeitherALostFileNorAnEmptyFolder` |
| OU1, K45 | `start-after`, which SeaweedFS reads otherwise | The whole folder is listed. Disks that were put back regain its reports with no operator. | `TestAClusterThatIsPutBackFromSnapshotsRegainsEverySealedReport` |
| OP3 | That there is one chain | A rival branch's files are strays. | `TestNoSequenceOfProceduresAndFaultsLosesAReportThatHasASoundCopy` |
| K3, OP14 | That a hole is the end | It is a gap, and adoption goes on. | `TestARestoreGoesOnPastALostFileAndRegainsItWhenItComesBack` |
| OP4 | That a new lineage has no files | A file that has one of the backup's reports, with its date, gives the lineage. Other strangers fail `status`. | `TestABackupThatNamesNoClusterFindsItsFiles` |
| OP18 | That no `--bucket` means nothing to read | A miss is 503, and `status` fails. | `TestARestoreThatStartedWithoutItsBucketRegainsEveryReportWithItsDate` |
| K44 | That a store cannot open without every index | One line stands in for the index, and makes each miss a 503. | `TestAnUpgradedStoreOpensThoughAFileAndItsIndexAreLost` |
| OP11 | That dates are in order after parking | Adoption marks where they are not. | `TestParkedReportsAreFoundByDate` |
| OP16, PR10 | That a folder which would not open needs no adoption | It waits for room, and any other failure is tried again. | `TestARestoreWaitsForRoomOnItsDisk` |
| DI5 | That any file comes in 10 s | A read ends only when bytes stop coming. | `TestASlowDownloadGoesOnWhileBytesCome` |
