# Parties whose notes were slow never settled (W2i)

**How it showed.** In an independent review of [the fix for parties that never met](ledgers-of-parties-that-never-met.md), which wants an answer to a note within 1.5 s. Groups of three with no path, each a satellite hop from the coordinators, often had none.
Their calls stayed `waiting` for good. So did two whose notes were slower, though they found a path after hanging up, and tried for a minute.

**Found by** an independent review.

**Cause.** Each answer was judged alone, and packets were not used. In a group every note was answered at once, so a reader's request was never waiting at the coordinator when the next came, and each note waited there for one.

**Fix.** The quickest note each way bounds all later ones, as do packets, unless a clock has leapt. A note that was slow is answered after a random wait of up to 3 s, which its echo allows for. The bound is still 1.5 s.

**Test.** `TestAGroupThatNeverMeetsSettlesBySatellite` and `TestPartiesThatMeetAfterHangingUpSettleThoughTheirNotesAreSlow` fail without it. In 600 random calls, which were not kept as a test, 15 accounts stayed unconfirmed without the wait though no clock had leapt, and none with it.

**Cost.** A hang-up of parties that never met by satellite took 14 s where it took 12, in one simulated call. No format changes.

**What failed.** The quickest each way was not enough alone: a group's notes kept in step, and stayed at 1.6 s.

**Fix, with vouched clocks.** A postscript states true time, if its writer knows it. Where the echo is too slow and the reader knows it too, that dates the note, though never outside what the echo proves. It costs about 10 bytes in such a note.
`TestPartiesThatNeverMeetSettleByVouchedClocksThoughTheirNotesAreSlow` fails without it, and has round trips of notes of about 2 s and 4 s. A clock that is vouched for wrongly can move such a ledger by as much as that round trip.

**Still open.** Two that find no path, of which one has no vouched clock, and whose round trips to a coordinator add up to over 1.5 s. `TestPartiesThatNeverMeetSettleThoughTheirNotesAreSlow` is marked.
No count that they could confirm would be sure to be right. If one's notes take 2 s and the other's none, they see just what they would if it were the other way about and one had dialled and hung up 2 s later, and the frames that they shared differ by that much.
Only a clock that both trust can tell these apart. A coordinator's word was what gave the wrong counts, and an unconfirmed ledger is the lesser harm. No fix is left to try.

**Tested.** An independent review read the fix with vouched clocks, and ran 12 real calls of two or three that had no path, on links of up to 700 ms each way, four with a pause. All 72 accounts agreed. One ledger left out one frame, captured as the receiver dialled.

**Later.** What was still open here was mended, or became a stated limit, with [the one settling function](../settling.md).
