# A page's message to a party that had just left was dropped in silence (N32)

**How it showed.** At 50 messages a second, in one call of six, one message that was sent while the page listed a party neither came nor raised `undelivered`.

**Found by** an independent review of the clients, while checking W21.

**Cause.** The page's roster lags its Worker's. A message could cross the news that a party had left, and the endpoint no longer answered for that party.

**Fix.** The page says whom it lists with each message, and the Worker raises `undelivered` for those that it has dropped.

**Test.** `a message for a party that only the page still lists is said not to have come`, in `clients/web/test/api.test.mjs`, forces the crossing, and fails without the fix.

**Cost.** By reading: if the party was dropped because it lost its slot, the endpoint keeps such a message for its return. It may then still come, or be reported a second time.

**Review.** An independent review reran the six calls on real processes. The messages that came and those reported undelivered added up to those sent while the party was listed, and in one call to one more.
