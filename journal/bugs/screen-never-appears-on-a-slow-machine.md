# A page's shared screen never appeared on a machine that was short of CPU (N20)

**How it showed.** With two browsers on four busy cores, VP8 took about 250 ms for a picture of 720 lines. In 4 of 6 tries the others never saw the screen. The encoder's delay rose to 2.8 s, and nothing was sent.

**Found by** an independent review of the clients.

**Cause.** A picture was given up after 600 ms, and then no longer counted as being in the encoder. So more went in than came out, and each came out too old. A screen never tried fewer pixels either.

**Fix.** An encoder that is still at work on late pictures is given no more. When most of a screen's pictures take over 300 ms, it goes at 360 lines for a minute.
It does not ease for mere strain, as a camera does: text is better at a few sharp pictures a second.

**Test.** `clients/web/test/encode.test.mjs`, with a slow encoder in virtual time. Without the fix no picture is sent in time, and 45 wait.
The review's script then showed the screen in 9 tries of 9, beside a second browser on three cores.

**Cost.** Such a screen is coarse. It tries 720 lines again each minute, and stutters for a few seconds if that is still too much.

**What failed.** Easing after six late pictures in a row: at 250 ms the first of each three is in time.

**Review.** An independent review read the fix, and shared a moving screen from Chromium against real processes. Once at 360 lines, it was never frozen beside 28 busy loops on four cores. With VP8 it eases sooner than was meant: one hold-up of the Worker of 400 ms took it to 360 lines in 3 of 3 tries, and a busy machine did with none. H.264 kept 720. See [N30](screen-loses-its-pixels-after-a-hitch.md).
