# A coordinator whose clock was behind answered 204 and voided nothing (N5)

**How it showed.** Two minutes behind, it let in a token made a minute before the `DELETE`.

**Found by** the independent review of `a965b38`.

**Cause.** It dated the removal by its own clock.

**Fix.** The date is the middle one of the coordinators' clocks, or the later if it has heard only two. Each reading counts as a span as long as its round trip, so a pause does not make it wrong. The request's own `iat` counts too.

**Test.** `TestADeleteVoidsWhatItSaysWhateverOneCoordinatorsDate`, with one date 2 minutes behind, and 40 days either way, which fails in all three with the node's own date; and `TestACoordinatorWhoseClockIsBehindVoidsTheTokensMadeBeforeADelete`.

**Cost.** A coordinator that is behind voids up to a second more than was asked. With one coordinator never heard and another ahead, tokens are void up to that one's date (G13, `TestOneOfTwoClocksThatIsAheadLocksNobodyOut`, marked).
Two clocks cannot say which is right, and the earlier would let a removed party in. A `DELETE` with [`as_of`](late-delete-ends-the-next-visit.md) is spared.

**Review.** The first fix went by the request's `iat` alone, which is no help when a backend keeps its token for an hour.
A second review broke it twice, with three coordinators, and both are mended. A token that was dated ahead was voided only if the coordinator that took the `DELETE` knew its party, so a 204 could leave that party in its call.
Now the others are asked too, which costs a round trip (`TestADeleteVoidsTheTokenOfAPartyThatOnlyAnotherCoordinatorKnows`). And a lone coordinator that was a day ahead answered 503, but kept the removal and passed it on, which shut that name out everywhere for a day.
Now one that has not heard most of the clocks leaves its own out (`TestALoneCoordinatorWhoseDateIsAheadLocksNobodyOut`). Each test fails without its mend. A token that is dated ahead and has never been shown is still voided only by a `DELETE` whose own token is as late.
A third review read both mends, and found no way past them. While a coordinator is silent, the question to it holds each `DELETE` no longer than the wait for it did.
