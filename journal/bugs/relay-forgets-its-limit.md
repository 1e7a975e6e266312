# Calls climbed or moved back into a limit that had just swamped their relay (R4b, R4c)

**How it showed.** Twelve whole calls slowed down for relays that were swamped, and about every 20 s swamped one again. Up to a quarter was lost for a few seconds.

**Found** during the fixes or their review.

**Cause.** A relay [saw its limit](relay-blind-to-its-firewall.md) only while it was losing packets. Once the calls had slowed down it reported full health, so they sped up, and those that had fled came home.
It also took a real limit for the calls' own networks if fewer packets came in the tick before the last holes had passed, and then ignored that much loss for minutes.

**Fix.** A relay keeps a limit in mind for two minutes once slowing down has cured its loss, or until more than that has passed with none (`relay/front.go`).
Near it, health is 0.5, at which calls slow down and do not leave. And it refuses a move that would not fit. New calls and failovers are admitted as before. Loss is put down to the calls only if half of it stays.

**Test.** `TestAFleetOfWholeCallsStaysCalmBehindLimitsThatItsRelaysCannotSee`, the first case, has lost its mark. `TestALimitIsKeptInMindUntilMoreHasPassedOrTwoMinutesHave` has the parts.
`TestARelayIsCrowdedOnlyByLossThatAllShareAndThatFallsAsTheySlowDown` counted any health under 1 as crowded. It now tells the new state apart, and allows it only where there is a limit; its counts are as they were.

Ten seeds of `swamp-whole` that nothing was tuned on, simulated from 10 to 45 s after the heal:

| The limit is | Fleets that dropped over 1% in some 5 s | Spells of 5 s that did, of 70 | Bad seconds |
|---|---|---|---|
| Before the machine | 6, now 2 | 29, now 2 | 11%, now 13 |
| The machine's own | 4, now 1 | 7, now 2 | 18%, now 17 |

With real processes, `scripts/swamp` with 12 whole calls was calm 10 s after the heal in three of three runs. One of them later dropped 5% for 5 s. Before, two of three lost a quarter again.

**Cost.** Calls on such a relay are held at about 0.65 to 0.9 of its limit. So they are, needlessly, for two minutes after a spell of loss that nine in ten of its parties share, and that ends just as they slow down: 2 s of 8 to 30% did that. No format changed.

**What failed.** With a health of 0.49, all calls left at once for a relay that had yet to meet its own limit, and swamped it.

**Review.** An independent review simulated twelve such spells before a relay with 29 free seats, and then drained another. After four of them the drain's moves were refused or slowed, and after one none of three calls had moved in 12 s.
A relay now refuses no move for its limit while the table shows another that drains and has calls (`TestAMomentOfLossAtOneRelayDoesNotHoldUpAnothersDrain`). Spells of 3 s or more were not taken for a limit.
And one member could claim any number of packets by skipping counters, and so hold a relay near its limit or make it forget one. A party now counts for no more than its rate allows (`TestOneMemberCannotHoldARelayNearItsLimitBySkippingCounters`). Both tests fail without their fixes.
A stranger's packets are not counted, but a flood that fills the relay's link is a limit while it lasts, and is kept in mind as one. The changed test keeps its counts and checks more.

**Still open (R4c).** With only five or six calls, a queue spares the parties whose frames come when the others are silent. If that is over one in ten, the relay sees no limit, and the rest lose 10 to 20%: one of the twenty fleets that were run last.
Judging by the median party would see it, but would also slow every call on a relay where most have bad networks of their own, as ours do. See `TestARelaySeesALimitThatSparesAFifthOfItsParties`, and `TestAFleetIsCalmBehindALimitThatSparesSomeParties`, which fails only in some draws. An independent review found that it passes as chance now falls, so only the first of the two shows the bug. Its sibling has the same limits and no mark. Members who are a tenth of a relay's senders can hide a limit in the same way.
