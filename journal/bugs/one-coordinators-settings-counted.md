# One coordinator's old settings outweighed the majority's (CB1, CB2, OX5)

**Found by** an independent test of the core.

| Id | How it showed | Cause | Fix |
|---|---|---|---|
| CB1 | A leader with an outvoted `--webhook` sent it a copy of an event every 2 s. After a restart with the third coordinator late, all waiting events went there alone. | It tried its own route whether or not that counted. And one against one was a tie, in which all count. | It tries only a route that counts. The log keeps which URL most had, and a coordinator that is yet to be heard votes for that. |
| CB2 | A revoked key listed and ended calls, and wrote reports, at a coordinator that had missed the edit. | Only Hellos asked the roster. | Every route does. A listing, and a `DELETE` at a coordinator that is not ready, ask again once it has caught up. |

**Test.** `TestAnOutvotedURLIsSentNothingThoughOneOfTheOthersIsLateToRestart` and `TestARevokedKeyOpensNothingAtACoordinatorWhoseFileIsOld`.

**Cost.** A key that is put back counts only once a majority have it.

## After a restore (OX5)

An independent test of the operator's tools got CB2 back by restoring a backup. A new roster has no record of a revocation, and only that record was asked.
Now a key that a majority lack gets 503 at every route, as it did for a join, since it may also be on its way in. `/v1/live` and `DELETE` also wait until a new roster has heard which keys the majority have.
`TestAKeyThatOnlyOneCoordinatorHasOpensNothingThere` fails without that. Reports do not wait, so that they need no leader of the roster: one can still get in at that coordinator until a majority have been heard.
