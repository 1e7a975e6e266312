# A namesake cuts short an account that is being settled (L5, open)

**How it shows.** No packet passes for 6 s. a hangs up, c dials, a dials from another device, and all hang up. When the path is back, c has begun to settle with the first a by notes, and the second takes its place.
c never learns where its ledger starts, and writes none, so the first a's stays `waiting`. In one call of 12 the first a then comes back, takes a second account's verdicts for the first's, and one direction is `disputed`.
Nothing played in that account, and the store confirms no wrong count.

**Found by** an independent review, in one of 574 simulated endings with faults.

**Cause.** A party keeps one open account with each name and slot. A later stay closes the earlier one's as it stands.

**Test.** `TestAPartyThatIsReplacedWhileItSettlesWithANewcomerIsReconciled` is marked. All its 12 calls fail.

**What failed.** Both attempts had a party that has hung up keep the namesake out while the earlier account is open.

- With no other condition, all 12 calls pass. But the earlier stay may be dead, and the namesake then waits for it. In 2 of 300 other endings it had no report when the test ended, 40 s into the ending, where it had one before.
- Only while the earlier stay has hung up and was lately heard: 5 of the 12 still fail.

**Left to try.** Keep settling with a stay that has lost its slot, beside its successor. That needs packets and notes for two runs in one slot.

**Later.** What was still open here was mended, or became a stated limit, with [the one settling function](../settling.md).
