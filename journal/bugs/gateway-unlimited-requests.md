# Nothing limited the gateway's rate of offers

**How it showed.** By reading: any page could have it make WebRTC connections, and dial, as fast as it asked.

**Found** during the fixes or their review.

**Cause.** Only the number of parties was bounded.

**Fix.** Each party that is in a call, each origin, and the tools at each address may make 64 offers at once and then ten a second, and get 429 beyond that. Pages that are in no call also share one ration, since origins cost nothing. A page cannot hide its origin, so it uses up no tool's share. Idle connections are closed after a minute.

**Test.** `TestAPageThatFloodsTheGatewayIsTurnedAwayAndKeepsNoToolOut`. It fails without the fix.

**Cost.** While pages of many origins flood it, another page may be unable to join. Tools, and pages that are in a call, are not affected.

**Review.** An independent review found that a page could still keep a tool out, within its ration. The gateway has 32 places, and made room by ending the oldest dial, so 32 offers with tokens that no coordinator answers ended that of a tool on a slow link, with 503.
Room is now made among pages first, and a page never takes a tool's place. `TestAPageCannotTakeThePlaceOfAToolThatIsDialling` fails without that.
