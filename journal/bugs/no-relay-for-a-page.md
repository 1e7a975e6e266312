# A page was offered no relay that takes browsers (DE8)

**Found by** an independent test of devices.

**How it showed.** With 2 such relays among 30, a page joined and nothing played.

**Cause.** A call's twelve relays were picked without regard to what they take.

**Fix.** Every list has up to three with room for a browser, and up to three with IPv6, which had the same flaw. A call's parties share one list, so it does not depend on who asks.

**Test.** `TestEveryShortListHasTheFewRelaysThatTakeBrowsersOrIPv6`.

**Cost.** In such a fleet those relays are on every list, so they draw more native calls too. A fleet whose relays are alike has the same lists as before.
