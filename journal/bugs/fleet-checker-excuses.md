# The fleet's checker excused too much, and blamed calls for what was no breach (R11)

**How it showed.** One shortage of seats excused every refused call of a run. It also missed three shortages in 1,552 fleets, and twice scored a link that was stalled on purpose as a failover.

**Found by** the independent review of `a965b38`.

**Cause.** It counted seats at the instant of each fault, when a relay that has just restarted looks empty. And a beat that was in flight ended a gap.

**Fix.** It replays all relays together (`check/vacancy.go`). A refused call is excused only if, during its own stall, seats ran out and none was free for 1.5 s. So a call's record now has `resumed_ms`.
A shortage also counts where every seat is seen to be taken, each by another call.

**Test.** `TestAShortageOfSeatsExcusesACallOnlyWhileItLasts` and `TestTimeInWhichALinkIsStalledOnPurposeIsNotScoredAsAFailover`. Fleets 780495, 780667 and 780726 now pass.
In 200 fresh fleets the stricter rule found [one more late call](search-misses-free-seats.md).

**Cost.** One more field in `calls.jsonl`.

**Review.** An independent review read the excuse, which needs all that the old one did and more. Of 200 fresh fleets it blamed 4, which all fail at `a965b38` too.

**Still open.** Time in which no relay at all is up still counts against a call, and a fleet's failovers are still timed to the first frame.
