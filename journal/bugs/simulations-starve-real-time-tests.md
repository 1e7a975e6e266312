# Tests in real time missed their limits as CI began (T7)

**How it showed.** In one run under the race detector, `TestOneExpiredTokenCannotExhaustACoordinator` had not had its refusals after 20 s, and a lone coordinator timed out on a read in `TestAReportIsReadByItsIDAndAPartysFirstByItsName`.
Alone, the two take 6 s and 0.7 s.

**Found** in development, in a run of the tests.

**Cause.** Probably want of CPU; neither failure was traced. CI starts 32 packages at once, and each of those in virtual time then runs 32 simulations side by side. Both failures came in those first minutes, and neither in a run that started 14 packages at a time.

**Fix.** `.ci/yield` runs the packages in virtual time at the lowest priority. Their results do not depend on it. No test's limits, timing, workload or seed changed.

**Test.** None of its own.

**Cost.** Tests in real time meet less chance load in CI than they did.

**Review.** An independent review checked `.ci/yield`. None of the packages that it names starts a process, opens a socket, sleeps or times anything, so none is weakened. Priority counts only among the processes of one session, so it does not shield a run of CI from other work on the machine.
Under the race detector on three cores, beside 12 busy loops and other work, the first test passed twice, in 24 and 54 s. The coordinator's package, 32 tests at a time, then got the same answer as the second had, that a majority did not answer in time. That is the right answer after 3 s without a core. Neither test was changed.

## The store's tests

**How it showed.** In the first minute of another run under the race detector, `TestCoordinatorsOnDifferentContinentsKeepUpWithAFleet` had 1,024 of its 6,000 reports refused at the first try.

**Cause.** Probably a stall while the other packages were being compiled and linked; the run kept no trace. Later in that same run it passed four times of four, once on a single core. Stopping its process for 1 s makes it fail in that way, by an election, and 0.6 s does not.

**Fix.** CI runs that package first and alone, in both of its steps that test every package. The test is unchanged.

**Cost.** About two minutes of CI.

In the next run `TestOneExpiredTokenCannotExhaustACoordinator` failed again, untraced, so its package now runs first and alone too, for two more minutes. It is unchanged.

**Review.** An independent review read `.ci/run`. Every package still runs once in each step, with the same flags, and a failure in either part fails the step. These two no longer meet the chance load of the others, which no limit of theirs asked for.

## The flood, traced

Under the race detector each of that test's two floods costs the test's own process about 6 s of CPU, and the coordinator 3 s. On a third of three cores, in 14 runs, the 8,000 refusals came at an even pace and took 6 to 12 s, with no stall.
So its 20 s need about half a core. The test is unchanged. The other two failures were not traced further.

It failed once more on a quiet machine of 32 cores, where all of its package's tests run at once: 5,707 of its 8,000 requests were still open. That run was not traced. With three copies of the package running, its first flood took 12 s, 18 s and over 20. With no other test in its process it took under 4 s in seven runs, on a machine that was busy with other tests.
So its own requests were probably slowed by its neighbours under the race detector, and it no longer runs in parallel with them. Its limits, its requests and its patience are as they were, and the flood now reaches the coordinator faster. An independent review read the change, and found the test as strict.

## The store's tests, 32 at once

In one run of CI under the race detector, `TestALeaderWhoseDiskHangsIsReplaced` found no leader for a minute, and `TestFilesThatExpire…` saw nothing sealed for as long. **Neither was traced, and either may be a bug in the store.**
Neither came back in 96 runs of the two, in 40 more with the process stopped at random, or in 19 of the whole package.

Those did show other things. With four copies of the package running, 32 tests at once in each, 5 of 11 runs failed:

- `TestFullDisksCarryOnByThemselvesOnceCleared`, twice. It looked for a ready leader after it had filled the disks, and now does so before.
- `TestARefillingNodeDoesNotVote`, twice. Probably the lead had passed to the sound node before the leader was stopped. That was not traced.
- [A panic as a store stopped](log-read-after-closing.md), once.

An independent reading suggests that the first failure was U2: a node that had been slow to start was not yet a voter again. For the second, 2,000 files with dates near that one were all sealed.

**What failed.** With eight tests at once, none of those three came in eight copies. But that lightens the load after a failure, so an independent review refused it, and CI runs as it did. The same review found the reordered test as strict.

### Looked for again

Neither came back, so neither is traced. Reading for them found [a deadlock](store-waits-though-a-majority-is-up.md) with the first one's symptom: a node that was slow to start is taken out and let back, the test hangs the leader's disk just then, and the two others elect nobody.
It was reproduced on purpose and is mended, and a node no longer takes reports before it votes, so that test cannot now go on until all three do. Whether that is what happened in CI is not known.
No cause was found for the second. When one of the store's tests now runs out of time, it logs every node's status and standing, so the next can be traced from its log.

Three runs of the package under the race detector, 32 tests at once on four cores of a busy machine, did show other failures:

- `TestNothingIsSealedWhileOneCoordinatorNamesAnotherFolder`, once. **That was a bug.** A leader that missed one answer forgot that peer's bucket, and sealed reports which it could not read. `TestACoordinatorWithAnotherBucketHoldsUpSealingThoughItFallsSilent` fails without the fix.
- `TestAFileThatNoManifestNamesIsKeptUntilItsLastReportIsDue`, each time. Its upload had to beat a retention of 3 s, after which the file was rightly deleted. Its last report is now dated an hour ahead.
- `TestOneCallsLargeReportsLeaveItsNeighboursAndTheListingReadable`, twice, with nothing sealed in a minute under a ready leader. That is the second failure's symptom. It was probably still compressing its 13 MB, but no stack was taken. It is unchanged.
- `TestTwoLivingNodesCarryOnAfterAnOutageThatTheThirdDidNotSurvive`, once, untraced. It then passed 32 times of 32, 24 of them at once on two cores. It is unchanged.
