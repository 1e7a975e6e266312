# After a rejoin, frames were counted neither as played nor as lost (Z2)

**How it showed.** While a party slept, another device took its peer's name. The sleeper woke, and gave no verdict on what that device had captured before they met. With no sleeper, the same befell the frames between any rejoin and the meeting.

**Found** during the fixes or their review.

**Cause.** A receiver estimates where its ledger starts, a second early. After a rejoin that could reach into an earlier stay's ledger, so it started at the meeting instead.

**Fix.** It then asks. It tells the sender when it got its place, and the sender, which knows when it captured each frame, names the first that is owed. The receiver rules the frames between lost.
A stay that comes back after a namesake is taken up from where its last ledger ended.

**Test.** `TestASleeperGivesAVerdictOnEachFrameOfANameThatRejoinedMeanwhile`, the first case, has lost its mark. `TestFramesBetweenARejoinAndTheMeetingHaveVerdicts` has a rejoin that finds no path for 4 s. Both fail without the fix.

**Cost.** Two new records in the channel, sent once after a rejoin and never otherwise.

**What remains.** The answer needs a path, or a quick note. If it never comes, the ledger starts at the meeting, and [says that it is unplaced](rejoin-settled-from-the-meeting.md).

**Review.** A rejoin that never found a path stayed unconfirmed, since the peer read notes only from the stay that it had met. It now takes that of a later stay of the same device, once both have hung up and the old one is silent.
`TestARejoinThatFindsNoPathSettles` fails without that. As for any two that never meet, they must hang up within 18 s of each other; and the peer waits for that only if the old stay crashed.

A second review found that this mend confirmed a wrong count. All that the new stay had captured was called lost, even after its peer had hung up: 1,101 frames where 501 were owed.
A run that is known only by its note now starts where it is owed from, and its verdicts wait for the cut count. `TestARejoinThatFindsNoPathIsOwedNothingFromAfterTheHangUp` fails without that. A third review [broke that too](ledgers-of-parties-that-never-met.md), with sleeps and false ages, and the sender now names the start.
