# Two commands destroyed the good copy

OP5, DI11, DI12, PR3, PR5. Found by independent tests of the operator's tools, of bad disks, and of the manual's procedures.

| Id | How it showed | The cause | The fix | Test |
|---|---|---|---|---|
| OP5 | A backup exited 0, and left a file that did not restore, or replaced a link. | Runs shared `FILE.partial`, and nothing read the result. | Each has its own draft beside the link's target, and reads it back whole first. | `TestABackupReplacesItsFileOnlyWithAWholeOne`, `TestABackupGoesThroughALinkAndIntoNothingButAFile` |
| DI11 | `accept-loss` took an empty replacement's folder, and said to empty the others. | It only asked whether `reports/` existed. | It refuses an empty store, and one whose node last heard that another had more. It counts what it keeps, and says to move the others aside. | `TestTwoWipedDisksKeepTheStoreShutUntilAnOperatorDecides` |
| PR3, PR5 | An export never ended on a slow link, and a backup hung with a disk. | One had 5 s for a page, and the other no limit. | Both go on while bytes come, and turn to the next coordinator when none do. | `TestAnAnswerIsWaitedForOnlyWhileItComes` |
| DI12 | The manual's install left out inherited certificates. | `install` skips folders. | The line copies every file under the folder. | None in the repository |

**What it cost.** A backup reads its file once more.

**Two backups at once (OT4).** An independent test paused one backup while a second ran. The first then replaced the newer file, and both exited 0. A writer now fails if the file has changed since it began.
A lock would have let a hung backup block every later one. `TestASlowWriterDoesNotReplaceWhatALaterOneWrote` shows it.

**A backup that was killed** left a hidden `.writing-*` file. On Linux it now has no name until it is whole, where the file system allows that. `TestAWriterThatIsKilledWouldLeaveNothing` shows it.
