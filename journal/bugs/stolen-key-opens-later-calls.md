# A stolen backend key opened calls after it was taken out (D2b)

**How it showed.** A thief got a badge for a call's name beforehand, and heard that call, which began after the key was out.

**Found by** the independent review of `a965b38`.

**Cause.** Peers checked only the coordinators' signature.

**Fix.** A badge names the backend's key, a Welcome lists the trusted ones, and two first meet only if both keys are listed. When a key goes, the calls that are under way are summoned to hear of it. The lists of all coordinators count together, so one with old keys keeps nobody out.

**Test.** `TestAStolenBackendKeyJoinsNoCallOnceItIsReplaced` and `TestAStolenKeyOpensNoCallThatIsUnderWayOnceItIsOut`, which both fail without the fix. `TestACallOutlastsTheRotationOfTheBackendsKey` adds a key in mid-call.

**Cost.** A badge is 13 bytes longer, which the simulator leaves out. An honest party whose key is retired meets nobody new either. The first party with a new key waits a round trip to the coordinators to meet an older call.
Each coordinator summons about 200 calls a second, so with tens of thousands some learn only at their check-in, within five minutes.

**Review.** A party that waits alone answered the summons with a Hello that was then held, so for up to 20 s it would still meet the thief. With three coordinators their three summonses hid that, as a third Hello never waits.
Now no new Hello is held for five minutes after a key goes: `TestAWaitingPartyIsToldAtOnceThatAKeyWasTakenOut`, which fails without that.
By a second review's reading, lists that count together also let one coordinator with old keys keep the thief trusted. A key that most have lost is now [revoked](thief-stays-in-its-call.md), which outweighs any list, and that one says so too:
`TestAKeyIsRevokedOnceMostCoordinatorsHaveLostIt`. The lists alone are now tested by `TestARetiredKeysPartiesCanBeRemovedAndMeetNobodyNew`.

**Still open.** The thief keeps the call key of a name that it asked for, until that call is ended.
