# A page's Hello waited on a connection that had died unseen (V1b)

**How it showed.** A page watched at a real coordinator over TLS. Its connections then stopped carrying anything, as when a firewall forgets them, while new ones worked. Its next Hello was answered after 15 s in Chromium, and 61 s in Firefox.

**Found** during the fixes or their review.

**Cause.** A [watch](removals-and-relays.md) keeps its connection open, and a browser sends every request by the one that it has, until it gives that up. A page cannot ask for another.

**Fix.** The coordinator begins its answer to a page's watch at once, with a GOAWAY. The watch goes on, and no other request joins it.

**Test.** `TestAPagesHelloNeverSharesAConnectionWithItsWatch` fails without the fix. The first case was run again, once in each browser: 71 ms in Chromium and 53 ms in Firefox.

**Cost.** A page makes a TLS handshake with each coordinator for each watch, which is every 20 s, and one for a Hello that follows. What that costs a coordinator was not measured. A proxy before `--web` would not pass the GOAWAY on.

**Review.** An independent review read the fix, and held the test's watch for 4 s after its GOAWAY. It still brought its news. No browser was run.

**What failed.** Sending the watch with credentials and the Hello without gave them separate connections in Chromium, but not in Firefox.
