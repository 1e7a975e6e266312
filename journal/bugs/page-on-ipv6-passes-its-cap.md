# A page on IPv6 passed its cap on data (KX1)

**Found** by an independent test of the clients on a cluster with HTTPS, names and IPv6.

**How it showed.** The kernel counted 7 to 12% over the cap each way, and `stats()` was as far short.

**Cause.** The endpoint sizes a packet by its relay's first address. A browser chooses between that and the second for itself.

**Fix.** Each second the page asks which address a connection uses, and the Worker counts 20 bytes more for each packet by IPv6. A WebSocket that is opened by name does not say, so it counts as IPv6.
The same test then found at most 1.00 of the cap used, and `stats()` within 3%, on either family.

**Cost.** A capped page on IPv4 with no UDP sends a little less, and its statistics, which say `estimated`, are higher.

**Test.** `clients/web/test/family.test.mjs`, with a stand-in for the browser.
