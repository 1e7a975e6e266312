# A page that hung up before it had heard that it was in filed no report (H3)

**How it showed.** A dialog held the page while its Worker was let in and met the peer. The page then hung up: `hangup()` gave null, the peer was never told, and the call never reconciled.
The same review found that a message which began with U+FEFF came without it, and that one which began with `\0undecodable ` was taken and never came.

**Found by** an independent review of the clients.

**Cause.** The page went by its own state, which lags the Worker's. `TextDecoder` drops a byte order mark. And the Workers use those words between themselves.

**Fix.** Once it has dialled, the page asks the Worker, which withdraws only if it is not in. The mark is kept, and `send` refuses the reserved words.

**Test.** "a page that hangs up before it has heard that it is in…" and "a message comes as it was sent", in `api.test.mjs`, fail without the fixes. The first cases now pass in Chromium.

**Cost.** A hang-up while joining waits for one answer from the Worker. The reserved words, and their refusal, have [since gone](page-swallows-reserved-text.md).

**Review.** An independent review read the fix, and had Chromium hang up 0 to 90 ms after dialling, beside a waiting peer, in 60 calls on real processes. 31 pages were in without knowing it, and filed; 13 withdrew. None hung, and all reconciled. The mends to messages were only read.
