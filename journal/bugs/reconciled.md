# The store reconciled calls without their crashed stays, and confirmed frames as lost after their receiver had left (A5)

**How it showed.** Both parties crashed and joined again. The call was `reconciled`, without any frame from before, in 18 of 18. Two drafts from closed tabs reconciled with no accounts.
And when a receiver left unheard, 250 of 424 frames were confirmed as lost, where it had missed about 5.

**Found by** the independent review of `a965b38`.

**Cause.** Only a ledger could make `reconciled` false, and when both ends crash there is none. Two unconfirmed ledgers did not say who had stopped first.

**Fix.** A report names the `others` stays that its party heard of, and a call is reconciled only if each of them has a report. A party learns of them in two ways.
The coordinators pass on every party's note, so whoever comes back first sees the other's dead stay, from any device. They also name the call's last eight stays, whatever became of their slots, and a read of the call asks them: while two of those have no report, it is not reconciled. And a stay leaves a mark in its outbox when it first
meets somebody, which the device's next report of that call names, whatever the coordinators have forgotten. A browser's draft says that it is `unfinished`, and one is made at each meeting.

An unconfirmed ledger says when its writer stopped counting, by the sender's clock. If the sender went on for over a second longer than the receiver, the account ends with the last frame
that the receiver knew of. The rest are `unheard`, and not lost.

The two ends could agree on the same mistake, when the link came back while the one that had left was still waiting. A tally now says when its writer stopped, and each party
keeps a minute of its own counts, by time of capture. One that hears late of a leave goes back to the count of that moment, and the leaver waits for it.

**Test.** `TestACallDoesNotReconcileWithoutTheStaysThatCrashed` has lost its mark. New: `TestACallDoesNotReconcileWithoutTwoWhoCrashedAndWereReplaced`,
`TestADevicesNextReportOfACallNamesItsStayThatCrashed`, `TestNoFrameFromAfterAReceiverLeftIsAgreedToBeLost` and `TestOnlyFramesCapturedBeforeAReceiverLeftUnheardAreLost`. The literals of `TestLedgersAreSettledFromBothReports` have one more field.
Each new test fails with its part of the fix taken out. With seed 8273, the audit's play `hangups` went from 17 calls wrongly reconciled to none, and from 6 accounts that lost frames which were not owed to none.

**Cost.** Formats: `others`, `unfinished` and `ledgers[].until_ms` in reports and sealed files, and `unheard` in accounts. A Welcome may have `unheard`. A tally's `at`, which nothing read, is now the time of closing. An endpoint holds 8 kB more, and a desk up to 128 bytes more for a call. Reading a call that reconciles takes a round trip between coordinators, or a second if one has just gone silent; that was not measured. A report is about 30 bytes longer, and a stay syncs one empty file.
A call is not reconciled if a party crashed while it waited alone and another came within 12 hours, though no frame is missing. Frames that a receiver missed before it left unheard are among the `unheard`, since nobody can tell them from the later ones.

**What failed.** Filing a crashed stay's draft was thought through and not built. Several processes share an outbox, so it needs a lock to tell a live stay's draft from a dead one's, and it does nothing for a party that comes back on another device.

**Review.** The earlier fix looked for a stream with no ledger. By reading, it missed a draft that has a ledger of the same party's earlier stay, and one whose peer only watches. `unfinished` replaces it.

A second review broke the new fix in four ways. Each is mended, and has a test that fails without the mend.

- Crashed stays went unnamed if their tokens had expired or the call had been ended, and so did stays whose reports were still in their outboxes: `TestACallDoesNotReconcileWithoutTwoWhomTheNextMayNotMeet`.
- If the last two stays crashed after an earlier visit had been filed, no report named them: `TestACallDoesNotReconcileWhenItsLastTwoStaysCrashed`, with real processes.
- A party that was frozen just after it hung up gave the time of waking as that of leaving, and both ends agreed on 1,029 lost frames that were owed to nobody: `TestNoFrameIsLostToAPartyThatFrozeAsItHungUp`.
  It was found by 600 random runs of one-way outages, freezes and hurried hang-ups. None of them gave a `disputed` account or a wrong count of played frames. Frames from up to about 2 s after a hang-up can still count as lost.
  The mend at first took a leap of the clock for a freeze, which `TestClocksThatLeapAtRandomMakeNobodyPlayLate` caught. A page cannot tell the two apart, so one whose machine sleeps within 0.4 s of Leave still dates its leaving from when it wakes.
- The fix had brought in a bug. It went back by when frames were written, so a sender that was frozen left out the backlog that it had captured before the leave (`sweep --chaos 1`, seeds 7100093 and 7100908, which now pass):
  `TestFramesThatAreWrittenLateAreOwedIfCapturedBeforeTheReceiverLeft`.

A third review attacked those mends with 150 random calls of three, whose parties hung up apart and were then frozen up to twice, at up to 20% loss. Every call reconciled, the sound counted as played was what was heard,
and no account of sound lacked a frame that was owed or ran on for over 3 s. It also tried five kinds of freeze and outage at ten lengths each, which showed only A5b and A5c, below.

**Still open.** What only the desks remembered is [now in the store](crashed-stays-forgotten.md), which a read asks instead of them. That page has what is left of A5.
A5b and A5c, frames that were lost to a party which froze or slept as it hung up, are [mended](account-ends-at-the-hang-up.md), and the rules for freezes above are gone with them.
