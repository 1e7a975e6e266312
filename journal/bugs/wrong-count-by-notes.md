# Parties that never found a path confirmed a wrong count (E5)

**How it showed.** One party waited a minute, the other dialled, and no path opened. Both confirmed 3,501 frames lost, where 500 were captured while both were there.

**Found by** the independent review of `a965b38`.

**Cause.** A peer that was known only by its note was accepted with a time of 0, so its count began at its first frame.

**Fix.** A note carries its writer's time, and that of its hang-up. It is dated by when it came, a stranger's is heeded only once its writer has hung up, and nothing that was captured after that is counted.

**Test.** `TestPartiesThatNeverMeetCountOnlyTheTimeThatBothWereThere` is the first case, with waits of one minute and of ten. `TestPartiesThatNeverMeetCountNothingFromAfterOneHasHungUp` fails with only the first fix.

**Cost.** Sixteen bytes in a note, whose format changes. Such a ledger starts a second early, as any may, and earlier by as long as the note took to come. Both ends write the same.

**Review.** The first fix held only if both hung up at once. With 15 s between them, both confirmed up to 1,368 frames lost where 500 were captured, and 4,354 if one had left a note for a third party a minute before.
Both are mended: those calls now give 501 to 571. The new format had also left the note that `TestACopyOfATokenCannotHangUpForItsOwner` forges unreadable, so that it passed with no defence. It forges the present format again.
A further review kept one party from the coordinators while the other's note waited there, and broke it again.

That was E5b: the time that a note had waited was counted as shared. It is [mended](account-ends-at-the-hang-up.md).
