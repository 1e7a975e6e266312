# A browser that dropped only large envelopes looked alive

**How it showed.** [The first study](browser.md) named it as the worst case: probes pass, no picture does, and the WebSocket is never tried. A network with a small MTU would do the same.

**Cause.** Only small packets were ever answered.

**Fix.** Once RTP answers, the browser sends an envelope of the largest size four times a second until the relay sends one back. After 16 with no echo it passes nothing that comes by RTP to the endpoint, which turns to the WebSocket as if UDP were blocked. It goes on trying, and the first echo ends that. The relay echoes only for a session that has shown a ticket, and no more than came.

**Test.** "a browser that drops only large envelopes turns to the WebSocket", in `links.test.mjs`. Without the fix the WebSocket is never used.

**Cost.** Usually 1,140 bytes each way in a call, and 36 kbit/s for as long as no echo comes. At 50% loss each way, one call in 100 leaves RTP until an echo gets through, by arithmetic.

**Still open.** It is tried at the start and after each `online` event. A path that narrows without one is not noticed.
