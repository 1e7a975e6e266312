# A party that came back was in the call, and its last webhook said that it had left (G11)

**How it showed.** A device slept while another used its name. It woke, took its place again, and talked. Neither that nor its hang-up was told.

**Found by** an independent review of the coordinators.

**Cause.** An event's id is made from its stay, so the second join and leave passed for repeats of the first.

**Fix.** Each desk counts the returns of the stays that it has dropped, and the count is in the event and its id. It is kept with the place. Desks need not agree: each that tells of a return also tells of its end.

**Test.** `TestAStayThatComesBackIsToldOfAgain` and `TestAReturnIsNoRepeatOfTheFirstJoin` fail without the fix. In the review's case both now come.

**Cost.** Events have a field `returns`, and their ids changed. A desk that alone dropped a stay for a moment now sends a second pair, where it sent only a false leave.

**What failed.** To end such a stay for good would put out a sleeper whose place is free. To have the party count needs it to know that it was dropped, which it need not.

**A restart** made a desk forget who was away, so no return was told if all had restarted meanwhile. Those stays are now kept with the places, at about 50 bytes each.
`TestASleepersReturnIsToldThoughTheDeskRestartedMeanwhile` fails without that. With three real coordinators, all restarted, the second join and leave were missing before, and came in both runs after.

**Still open.** With K10b: a return is not told if every coordinator that dropped the stay has lost its disk, or has restarted 12 hours after it last heard of the call. Nor is its end, if all that told of it have lost their disks.
What is left then has heard the same as for a stay that never went, and the party need not know that it was dropped.

**Review.** An independent review found a new bug: if only one coordinator told of the return, and it missed the hang-up, no leave paired with that join for 12 hours.
Each coordinator now tells of that leave as it reads the stay's report from the store. `TestAReportEndsAReturnThatOnlyAnotherCoordinatorToldOf` failed before. One that comes back over ten minutes after it last heard the party may still be that late.

**Tried.** On real processes an independent review's case, a rolling restart, gets its leave since the mend. Joins and leaves paired up, before and after it, for 16 sleepers that woke and then hung up, redialled, were removed or found their name taken. The existing tests changed only by the new argument.

**Second review.** On real processes an independent review saw that leave come when the store was idle. It did not come, 2 of 2, when 2,000 other reports were filed while that coordinator was stopped: after one page, it skips the reports that the others have told of.
Each coordinator now asks the store for the reports of such stays by their ids, every 2 s. `TestAReportEndsAReturnThoughItIsNotReadForItsWebhook` failed before, and the review's case now passes.

**Third review.** On real processes an independent review got that leave after 2,000 other reports. Five sleepers' returns were told after all coordinators had restarted twice. After a third restart, their joins and leaves paired up through hang-ups and removals.
