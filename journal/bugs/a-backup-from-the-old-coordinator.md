# In the middle of an upgrade, a backup lacked waiting webhooks (OF7)

**Found by** an independent test of the operator's procedures.

**How it showed.** One coordinator still ran `d32179ec`, and was first in `--url`. The receiver was down, and events had moved to files on the other two. After a restore of its backup, none of 10 came, and `events.lost` did not reach back to them.

**The cause.** That release knows nothing of its peers' files, and the command took the first backup that it got.

**The fix.** It asks the upgraded coordinators first. That costs a request to each, and 5 s for one that hangs.

**What is left.** It goes on to an old one if none of those can give a backup, which is right while most are old, since a file needs a majority. So a backup still lacks the files if `--url` has only old coordinators, or if the upgraded ones all fail.

**Test.** `TestABackupIsAskedOfAnUpgradedCoordinatorFirst`.
