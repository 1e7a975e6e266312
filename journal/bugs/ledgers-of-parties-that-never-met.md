# Parties that never met, or met late, confirmed wrong counts (W2g, W2h)

**How it showed.** In an independent review. Two parties share 10 s, or 500 frames of each kind, find no path, and settle by notes. All 500 are lost, and both ends confirmed:

| | Confirmed as lost |
|---|---|
| Nothing else happens | 554, with the second that is allowed for dialling together |
| The first had slept for a minute before the second dialled, or its date had stepped by one | 185 |
| The second's date steps by a minute while it waits | 1,501, and 115 the other way |
| The coordinators add a minute to each note's age | 0, both ways |

Two that did find a path, but late, had the same fault (W2h): after a sleep or a step their ledger started seconds early or late.

**Found by** an independent review.

**Cause.** The receiver found the first frame that it was owed by proportion, as if the sender had captured evenly since it dialled. And with no packet between the two, the note's `age_ms` was the only link between their clocks.

**Fix.** The sender names the first frame, from its own history, as it does the last. It takes no time on trust: each note echoes the reader's newest, so an answer was written between the question and now.
The two answer each other until that is under 1.5 s. If a leap of a page's clock leaves the shared time in doubt, or no such answer comes, the receiver writes no ledger, and nobody confirms that account.
Parties that meet by a path still use the proportion if the sender's captures are within half a second of an even pace and the receiver's clock has not leapt. Otherwise the receiver asks, as after a rejoin.
The sender then goes back at least to when it first saw the other's note, which needs no clock of the other's.

**Test.** `TestPartiesThatNeverMeetConfirmOnlyTheTimeThatTheyShared`, the first case, has lost its mark, and now wants all its cases confirmed.
`TestPartiesThatNeverMeetConfirmNoWrongCountWhateverBefallsThem` has random freezes, sleeps, steps, outages, rejoins and false ages, the third row among them. Of 300 seeds, 171 had a wrong count before, and none has now.
`TestALedgerStartsWhereTheSecondDialledThoughTheyMeetLate` failed in 102 of 300 before, and in none now. Each keeps 30 seeds. The note that `TestACopyOfATokenCannotHangUpForItsOwner` forges has gained a postscript, so that it still parses.

**Cost.** Formats: a postscript of about 10 bytes after each tally in a note, and a flag in an introduction. Settling by notes alone takes two or three more notes each way.
Where a round trip of notes takes over 1.5 s, parties that never met [confirm nothing](slow-notes-settle-nothing.md) (W2i). A hang-up just after such a meeting waits to hear where its ledger starts.

**Review.** An independent review attacked the two mends before this one. That of [a rejoin with no path](verdicts-after-a-rejoin.md) had a wrong count in 35 of the 75 seeds that rejoin, for the causes above.
That of [a false age](account-ends-at-the-hang-up.md) still let a coordinator move a hang-up across a page's sleep: 153 frames were confirmed where 651 were owed.
Such a hang-up now waits for a quick answer too, and the age places it only in an unconfirmed ledger (`TestACoordinatorThatAgesANoteCannotMoveAHangUpAcrossASleep`).
A rejoin that found its path only after a hang-up was confirmed with the frames from after that too, or with none, and at first so was an uneven sender. The receiver now gives no verdict until the sender has said where they start and end
(`TestPartiesThatMeetOnlyAfterAHangUpCountTheTimeThatTheyShared`).
In 250 random calls of three that found a path late or never, 2 more had frames from after a hang-up: the sender's date had stepped between that and the meeting. That is now left in doubt (`TestAStepBetweenAHangUpAndTheMeetingAddsNoFrameToALedger`).
Of 1,200, 3 then confirmed an empty ledger, since the sender had not said where it starts. One that is met after our hang-up now has none until it does, and all 1,200 are right. Those calls were not kept as a test.
A party that was first met after a hang-up was not told of the leaps before it, and now is; that was found by reading.
A second review attacked the fix itself, with random calls of two and three: late dialling, paths that come and go, uneven capture, sleeps, steps, restarted coordinators and delays up to a satellite's. It found three wrong counts, and mended them.
A receiver that had no answer in 2 s confirmed a ledger that started at the meeting: 205 lost frames were left out, where the path had not lasted. It now asks by note too, and has no such patience (`TestALedgerStartsWhereTheSecondDialledThoughTheirPathDidNotLast`).
And a page whose clock had ever leapt was owed nothing from before its peer was let in, as after a rejoin: 158 frames were left out (`TestALedgerHasTheFramesOfASlowSetUpThoughItsReceiverHasLeapt`). The question now says which is meant, by one byte more.
Across a leap, a false age could still make a hang-up earlier by a note's way to its reader, which took 30 lost frames out of a ledger. Only the note's latest time is used now (`TestAFalseAgeTakesNoFrameOutOfALedgerThoughNotesAreSlow`).
The three tests fail without their mends. The review also found calls that [no longer settled](slow-notes-settle-nothing.md).

A third review ran 400 calls of two, half of them with an earlier stay, and half with every coordinator down from the meeting on. Every hang-up was over within 8 s of the second, and every account agreed, but some [started late](ledgers-that-start-late.md).

**Still open.** What a leap leaves in doubt is [W2e](hang-up-between-a-step-and-a-sleep.md), and what a false clock can then do is [W2j](ledgers-that-start-late.md).

**Later.** What was still open here was mended, or became a stated limit, with [the one settling function](../settling.md).
