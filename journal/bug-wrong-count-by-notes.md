# Parties that never found a path confirmed a wrong count (E5)

**How it showed.** One party waited a minute, the other dialled, and no path opened. Both confirmed 3,501 frames lost, where 500 were captured while both were there.

**Cause.** A peer that was known only by its note was accepted with a time of 0, so its count began at its first frame.

**Fix.** A note carries its writer's time.

**Test.** `TestPartiesThatNeverMeetCountOnlyTheTimeThatBothWereThere` is the first case, with waits of one minute and of ten.

**Cost.** Eight bytes in a note, whose format changes. A note's age is not known, so such a ledger may still start a few seconds early. Both ends write the same.
