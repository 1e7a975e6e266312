# Ended calls used up the room for removals, and a lost roster revived tokens (K42, K55, K53, K22)

**Found by** the project's own reviews.

| Id | How it showed | Cause | Fix | Test |
|---|---|---|---|---|
| K42 | After 17 million ended calls, no party could be removed for a month. | Both kinds shared one count. | Each has its own, and 100,000 more for putting out somebody who is there. | `TestNoNumberOfEndedCallsKeepsABackendFromRemovingAParty` |
| K55 | Removed tokens joined, if the roster was lost and `--token-life` made longer. | Only the roster knew that removals had been dropped early. | Each checkpoint tells the store, and a new roster reads that before it takes older tokens. | `TestARemovedTokenStaysOutThoughTheRosterIsLostAndTokensLiveLonger` |
| K53 | In a large cluster, a thief's peers learnt of its revoked key up to five minutes late. | All calls were summoned in the order of their names, and watches by UDP not at all. | Calls that had the key's parties come first, and their watches are told at once. | `TestTheCallsOfAStolenKeyAreToldFirst` |
| K22 | Parties of `833328a` talked on through an old relay, and nothing said that a `DELETE` missed them. | No roster has them. | Calls and `untold` are `partial` while such a relay reports. | `TestACallIsPartialWhileARelayOfAnotherProtocolRuns` |

**Cost.** Removals can take twice the memory, about 900 MB besides the folded ones. A new roster reads the store's open stays twice more.

**What is left.** Without `--token-life`, over 6 *endings* a second still get 429 in the end. The life could be learnt from the tokens that join, but the store drops removals only in order, and a refill needs them without holes.
So the first ones, kept for 31 days, would hold 400 GB behind them, and a 429 would become a full disk. That was judged by reading, and not built.

K55 needs one checkpoint after a cluster's first removal, which takes up to ten minutes. A thief keeps the key of each call name that it joined, until that call is ended. For K22 the `DELETE` still gets 204, and an old direct call is unseen.
