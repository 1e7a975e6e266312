# A party held everyone's Send to its own pace (E4b, E4d)

**How it showed.** In a call of three, one party took a few messages every 46 s, and `Send` refused most of those that the other was ready for.

**Found** during the fixes or their review.

**Cause.** A party is passed over after a minute in which it takes nothing, and any one message began that minute again.

**Fix.** A message buys back only its share of the minute: 64 kB buy all of it. A party that falls a minute behind that pace is passed over as a silent one is, with 1 MB kept for it, and both ends told of what it misses.
An honest slow listener loses nothing by that. It ends a pause only when it has heard 64 kB, so one that is slower took nothing for a minute before too.

**Test.** `TestAPartyThatTakesAMessageNowAndThenDoesNotPaceTheOthers` has lost its mark, unchanged, and fails without the fix.

**Cost.** In a group, a party whose link carries under 9 kbit/s of messages no longer holds the others back for good. No format changes.

**Still open (E4d).** A party can still slow the others to about 1 kB a second. It then does all that an honest slow listener does, and such a listener must hold the sender back, so no rule can tell them apart. It can be removed from the call.
`TestAPartyThatTakesMessagesAtTheLeastPaceDoesNotHoldTheOthersToIt` is marked. No fix is possible: a larger store only puts it off, so in the end the sender either waits for that party or drops its messages, which is lost data.

**Review.** An independent review found that an honest slow listener was passed over after all, if the messages were small: it counts 128 bytes more for each than the sender did. Both now count alike.
`TestASlowListenerOfSmallMessagesHoldsTheirSenderBack` fails without that.

**Later.** What was still open here was mended, or became a stated limit, with [the one settling function](../settling.md).
