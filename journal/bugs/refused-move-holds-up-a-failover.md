# A refused move held up the failover that followed it (R11)

**How it showed.** A call's relay died, and its standby had only its reserve left. With one Join lost, the call stood still for 1.5 to 1.8 s. An independent review of [R11's fix](flights-take-failover-seats.md) found it.

**Found by** the independent review of `a965b38`.

**Cause.** Since that fix a call's first Joins are moves, and it claims a failover a moment later. A refusal was taken to answer the present claim, so a move's wait of 1 to 2 s, or longer in a storm, barred the failover too.
Only the answer to a Join that was already on its way lifted that. In 60 drawn fleets 18 refusals were misread so.

**Fix.** A link remembers what its Joins claimed. A refusal for want of room bars only that priority, and one that answers an earlier claim is passed over.

**Test.** `TestARefusedMoveDoesNotHoldUpTheFailoverThatFollows`, which is the first case, fails without it.

**Cost.** None was seen.

**What failed.** The first form treated every refusal so, though a slot that is taken is taken at any priority. Its one more Join re-drew `TestNothingThatOtherTokensDoDisturbsTwoWhoTalk/failover/13` into a gap of 3.5 s.
There two intruding devices appear to name each other at the standby, which is the open part of P1. The call is refused its slot there with either form, so that seed seems to pass only as the other intruders happen to break the two up. Such a call now has [an annex](two-pairs-in-one-seat.md).

**Review.** An independent review ran 160 such failovers, with the standby 5 to 95 ms away and every pattern of loss among each party's first four Joins. No gap was over 1.2 s. The test fails when the fix is taken out, and its hook in `world_test.go` changes no other test.
