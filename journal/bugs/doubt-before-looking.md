# The roster told of doubt before it had looked (K19, K99, PR6)

**Found by** the project's own audit (K19, K99), and an independent test of the operator's procedures (PR6).

**How it showed.** If two coordinators restarted 1.5 s before the third, calls under way left as `unknown`, often for good, though no disk was lost.
In a resize whose coordinator with the data started last, joins and leaves that waited for the receiver never came (PR6).

**Cause.** A leave was sent while its gap was still open. And a returning disk said that it "had more" if its last entry had another date than the founder's, which a busy leader's always has.
It also handed in only the events dated in the gap, though a roster that began without it lacks the older ones too.

**Fix.** An event notes the date that its doubt rests on. The sender holds it for up to five minutes, passing over it, and then asks what has become of the gap.
The roster notes the term and index of its last entry. An entry that comes no later than the founder's last was in the founder's log or was never committed, so it casts no doubt. A later one casts doubt only on the stays that it ended.
A disk that had *applied* a later one, or whose position is unknown, is judged by dates as before. Older events are given to the webhooks' files.

Once a gap has closed, `/v1/live` lists the parties that have yet to check in, and a late report no longer brings a second, `unknown` leave (the rest of K18):
`TestEverybodyIsListedOnceAFoundingIsKnownToHaveLostNothing` and `TestALateReportBringsNoSecondLeaveAfterAFoundingThatLostNothing`.

Doubt is lifted as an event is read, and not as the log is applied, so a coordinator of `d32179ec` has the same members and events.

**Test.** `TestALeaveIsSureOnceACoordinatorThatRestartedLateIsBack`, `TestOnlyTheStaysThatADisksLastEntriesEndedAreInDoubt` and `TestEventsThatWaitedOnADiskComeThoughTheOthersBeganWithoutIt`.

**Cost.** Such leaves come up to five minutes late while a coordinator is away. Snapshots and one entry gained fields.

## The rest

Three restarts of real processes, with the leader 10 s late, still gave 7 `unknown` among 658 stays. We guessed that those were the leaves that the leader was committing. That was wrong.

Five such restarts under 24 clients gave 69 among 2,363, and the returning disks' files showed that *none* had been judged by position. A coordinator restarts from its last snapshot, which in a young history is the founder's, from before any entry.
That was read as "position unknown", so dates decided, and one entry more put every stay in doubt. Such a snapshot now counts as the start of the log. The same run then gave 0 among 2,378.

Two smaller causes were mended from reading. The founder now notes where each of the last eight histories ended, for foundings in a row. And a leave that the old leader was committing casts no doubt if the new history has it for the same reason.

The tests are `TestADiskThatHasAppliedNothingSinceItRestartedCastsNoDoubtOnOtherStays` and `TestALeaveThatBothHistoriesHaveForOneReasonIsNotInDoubt`.

**What cannot be known.** A leave is `unknown` if the coordinator stays away for over five minutes, or if its disk has another reason for that leave. Either way, that disk may have the one that was committed.
If a coordinator of `d32179ec` leads after a founding, it does not know of the doubt on single stays, and tells their leaves as sure.
