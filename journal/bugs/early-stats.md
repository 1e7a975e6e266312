# An early `call.stats()` killed a browser's call (W11)

**How it showed.** Called before the download had ended, it crashed the Worker. Called after the call, it never resolved.

**Found by** the independent review of `a965b38`.

**Cause.** The Worker read an endpoint that it did not have yet, and once it was gone nobody answered.

**Fix.** It answers with zeros before it has loaded, and the page with the last figures once the call has ended.

**Test.** "stats always answers, and harms no call", in `api.test.mjs`, is the first case. It failed before, and passes in Chromium.

**Cost.** None.

**Review.** An independent review read every other order that can reach the Worker early, and each is held back by the page. It found that a worklet which failed to download left the call `joining` for ever. That now ends it with `download`, as "a call whose worklet cannot be downloaded…" checks.
A later one asked in Chromium before the download, hung up at once, and asked again from the last `stats` event. That last never resolved. The event now comes after the call has ended: "stats answers however the call ends…" fails without that. Both tests were also run once in Firefox, and passed.
