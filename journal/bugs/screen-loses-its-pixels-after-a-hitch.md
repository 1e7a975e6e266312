# A shared screen dropped to 360 lines for a minute after one hitch (N30)

**How it showed.** With VP8, one hold-up of the Worker of 400 ms did it in 3 of 3 tries. It came with the fix for [N20](screen-never-appears-on-a-slow-machine.md).

**Found by** an independent review of the clients.

**Cause.** Four late pictures in a row were enough, whatever had made them late. Those that waited out a hitch counted against the encoder.

**Fix.** A late picture counts only if it spent over 150 ms in the encoder, and most must have done so for 2 s on end.

**Test.** `clients/web/test/encode.test.mjs`: pictures that come late, and an encoder that is slow for a moment. They fail without the fix. N20's tests are unchanged. On real processes the review's screen kept 720 lines through hold-ups of 0.4, 1 and 2 s, and still eased beside 28 busy loops.

**Cost.** A screen whose encoder is too slow stutters for 2 s longer before it eases, and again each minute. Cores that stay busy do make an encoder slow, and the screen then still eases.

**Review.** An independent review only read the fix, and found nothing. The tests that share its helper are as strict as they were.
