# A browser that dropped only large envelopes looked alive

**How it showed.** [The first study](../browser.md) named it as the worst case: probes pass, no picture does, and the WebSocket is never tried. A network with a small MTU would do the same.

**Found** in development. The documents had admitted it.

**Cause.** Only small packets were ever answered.

**Fix.** Once RTP answers, and every 20 s, the browser sends an envelope of the largest size and one of the smallest, and the relay sends them back. After 12 tries in a row in which only the small one returns, it passes nothing that comes by RTP to the endpoint, which turns to the WebSocket as if UDP were blocked. It goes on trying, and the first large echo ends that. The relay echoes only for a session that has shown a ticket, and no more than came.

**Test.** "a browser that drops only large envelopes turns to the WebSocket", in `links.test.mjs`, which begins to drop them in mid-call. An earlier form of it, run without the fix, never saw the WebSocket used.

**Cost.** 1,140 bytes each way every 20 s, and up to 36 kbit/s while large ones are being dropped. A path that narrows in mid-call is noticed within about 25 s. One try speaks for all relays.

**What failed.** With only the large envelope, a queue or an outage on the way up would have passed for a narrow path, so it could be tried only at the start.

**Review.** An independent review read it, and found nothing that lasts. By reckoning, 30% loss each way gives 12 misses in a row about twice in a million tries. A full queue that counts bytes can pass for a narrow path, until the first large echo.
Since one try speaks for all relays, a wide standby's echo can put off noticing a narrow relay by 20 s at a time. None of that was run.
