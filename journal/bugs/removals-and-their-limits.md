# Ended calls used up the room for removals, and a lost roster revived tokens (K42, K55, K53, K22)

**Found by** the project's own reviews.

| Id | How it showed | Cause | Fix | Test |
|---|---|---|---|---|
| K42 | After 17 million ended calls, no party could be removed for a month. | Both kinds shared one count. | Each has its own, and 100,000 more for putting out somebody who is there. | `TestNoNumberOfEndedCallsKeepsABackendFromRemovingAParty` |
| K55 | Removed tokens joined, if the roster was lost and `--token-life` made longer. | Only the roster knew that removals had been dropped early. | Each checkpoint tells the store, and a new roster reads that before it takes older tokens. | `TestARemovedTokenStaysOutThoughTheRosterIsLostAndTokensLiveLonger` |
| K53 | In a large cluster, a thief's peers learnt of its revoked key up to five minutes late. | All calls were summoned in the order of their names, and watches by UDP not at all. | Calls that had the key's parties come first, and their watches are told at once. | `TestTheCallsOfAStolenKeyAreToldFirst` |
| K22 | Parties of `833328a` talked on through an old relay, and nothing said that a `DELETE` missed them. | No roster has them. | Calls and `untold` are `partial` while such a relay reports. | `TestACallIsPartialWhileARelayOfAnotherProtocolRuns` |

**Cost.** Removals can take twice the memory, about 900 MB besides the folded ones. A new roster reads the store's open stays twice more.

## The rest

| Id | What was left | Fix | Test |
|---|---|---|---|
| K42 | With default settings, over 6 endings a second got 429 in the end. | [The oldest removals go](../removals-for-ever.md#with-default-settings) once they have outlasted the tokens in use. | `TestRemovalsNeverFillTheRosterIfTokensLastForHours`, `TestTheStoreDropsTheRemovalsThatTheRosterHasAndNoOthers` |
| K55 | The store was told only at the next checkpoint, and a roster that was seeded from a shut store did not ask. | It is told before the removal is stored, and is read from the disk that had the removals. | The same test, without its checkpoint |
| RO1 | An independent test of those fixes restored a backup that was older than a short retention. The store's note expired before the new roster read it, and a removed token joined. | The note lasts 31 days, whatever the retention. | `TestWhatStandsForDroppedRemovalsOutlastsAShortRetention` |
| K22 | An old party was unseen if no old relay reported. | Its own Hello makes its call `partial` at that coordinator. | `TestACallIsPartialOnceAPartyOfAnotherProtocolSaysThatItTalksThere` |

For K22 the `DELETE` still gets 204, which means stored. An old party that reaches no node cannot be known of.

**K53 is open** (`TestACallHasANewKeyOnceAThiefHasBeenPutOutOfIt`, marked). A thief keeps the key of each call name that it joined, until that call is ended. That key opens no media, but lets it spoil a handshake.
We built one fix: each Join carried the date of the last revocation, and an empty call began a new visit from it. The marked test passed. But a desk that applied the same Join without that field, as `d32179ec` does, gave the party another seat.
So going back with one coordinator would split calls, for a month after any ordinary change of key. That is worse than the bug, and it was dropped.
Or the thief's calls could be ended for it, but that voids honest tokens, and the roster has forgotten most of the names.
