# A browser's listener that hung up lost the report (H1)

**How it showed.** A page called `hangup()` from its `state` listener, to await the report however the call ends. No report was stored, the peer was never told, and the call never reconciled.

**Found by** an independent review of the clients.

**Cause.** `hangup()` changed the state before it had kept its promise, so the listener's call took the call for one that had never begun, and ended the Worker.

**Fix.** The promise is kept first. And `join()` opens no sound card once a listener has hung up.

**Test.** "a listener may hang up as the state changes", in `api.test.mjs`, fails without the fix. The first case now reconciles in Chromium.

**Cost.** None.

**Review.** An independent review read the fix, and in Chromium against real processes had 20 of 60 calls hang up again from a listener. Every call reconciled.
