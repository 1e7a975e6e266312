# Tokens opened more than they should, and the commands printed a party's controls (SS6, SS9, SS12, OU10, K38, K56)

**Found by** independent tests of bad input and of other people's software. K38 and K56 were known.

| | How it showed, and why | Fix |
|---|---|---|
| SS6 | A token for another audience stored reports, since a waiting report was excused its `aud` outright. | It is excused only with a stub, or if the cluster knows that the stay had a place. |
| OU10 | Dates from 2⁶³ overflowed in the library, `aud: []` joined, and `crit` was ignored. | Dates end in 2255. The other two are refused. |
| SS12 | The page's check passed a token that was past `--token-life`. Only the join applied that. | The check does too. |
| K56 | Stays that a copy of a token invented used up its room. | Stays that had a place have as much again. The invented ones are still stored. |
| SS9 | `reports get` and `export` passed on U+009B and U+202E, which `encoding/json` does not escape. | All that is not graphic is escaped, in `status --json` too. |
| K38 | `token` made a join token with an operator's key, and a replaced leader with a full disk said `leader`. | It refuses the other role's folder, if that still has its name. A coordinator whose disk is full or hangs claims no lead. |

**Cost.** A backend that sends `aud: []` must leave it out. A waiting report of a release before stubs, whose token has another audience and whose stay the cluster has no record of, stays on its device.

**Tests.** `tokens_test.go` in `internal/coordinator`, `TestFarDatesAnEmptyAudienceAndCriticalHeadersAreReadAsJWTSays` and `TestTheCommandsPrintNoControlsOfAPartysAndNoUselessToken`.

**K56 is open** (`TestACopyOfATokenCannotSpoilACallWithAStayThatNeverHadAPlace`, marked). To refuse a report whose stay the cluster has no record of would lose honest ones: from a party that never got a place, from an older release, or after a loss of disks.
And while the token is good, its copy can take a real place and lie all the same.

We then built the narrowest refusal: 403 for a report with ledgers, if its stay has no stub, the cluster surely has no record of it, and no gap is known. The marked test passed with that.
It was not kept. The released API lets any join token file a report with no Hello, as our own benchmark does, so such programs would have all of their reports refused.
To store them and leave them out of the reconciliation needs a mark in the store, which forgets whether a stay had a place once its report has come.
