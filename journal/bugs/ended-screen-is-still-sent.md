# A screen whose track had ended was still sent (W22)

**How it showed.** An application that did not call `setVideo` when sharing stopped went on sending the screen's last picture as fresh. The shipped page does call it.
Also, `settleMs: Infinity` gave up at once, and the gateway answered `ErrExpired` with 500.

**Found by** an independent review of the clients, by reading.

**Cause.** A screen that gives no picture is taken to be still. A timer of 2^31 ms or more fires at once. And the gateway's list of errors lacked that one.

**Fix.** The page looks at a screen's track every 100 ms, since `stop()` raises no event, and turns the picture off once it has ended. The timer is capped. The gateway answers 401.

**Test.** Both in `ending.test.mjs`, and `TestAToolWhoseTokenHasExpiredIsToldToGetAnother`, fail without the fixes.

**Cost.** A timer while a screen is shared. A screen that another replaces was [mended later](replaced-screen-is-still-sent.md).

**Review.** An independent review read the fixes, and ran them on real processes: two stopped screens turned the picture off, a hang-up with no limit and a stopped peer took 18 s, and a token that had expired before its offer got 401. A track that had ended before `join()` made that reject, which is [N25](scaled-camera-sends-nothing.md).
