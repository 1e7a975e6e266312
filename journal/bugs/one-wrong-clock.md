# One wrong clock stopped the webhooks, or let expired tokens in (CR6, CR8)

**Found by** an independent test of the core.

**How it showed.** With the leader's clock six minutes out, receivers refused every signature (CR6). With one coordinator down and another 90 minutes behind, expired tokens worked there (CR8).

**Cause.** Each used the node's own clock: the first always, and the second where two clocks differ and there is no third.

**Fix.** A webhook is signed by the middle clock. A token that has expired by the later of two clocks, if they are over a minute apart, gets 503. A party that has a place is not affected, nor is a report.

**Test.** `TestAWebhookIsSignedByTheClustersDate`, `TestATokenThatHasExpiredByOneOfTwoClocksDoesNotJoin` and `TestATokenThatHasExpiredByOneOfTwoClocksReadsNothing`.

**Cost.** If the wrong one of two clocks is ahead by more than a token has left, that token works nowhere until the third coordinator is back. Two clocks cannot show which is right.
So `TestOneOfTwoClocksThatIsAheadLocksNobodyOut` now makes its `DELETE` with a token that is good by both clocks. What it requires afterwards is unchanged.
