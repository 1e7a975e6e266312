# A step in a page's date added up to 1,800 lost frames to a confirmed ledger (H9)

**How it showed.** A Firefox whose date stepped forward three times confirmed 5,120 pictures captured in 46 s, and 3,836 of them lost. Chromium did the same.

**Found by** running [the fix for steps in the date](browser-date-step.md) in Firefox.

**Cause.** The camera's ticks that were missed count as skipped, up to a minute's worth, and they were timed by the clock that leaps.

**Fix.** A leap has no ticks, as it had none of sound.

**Test.** "a step in the date adds no frames to a ledger", in `deadline.test.mjs`, has 1,973 frames in 9 s without the fix.

**Cost.** A page's real sleep leaves no skipped pictures in its ledger either. Its bad seconds go by the time, as before.

**Review.** An independent review read the fix, and stepped a sharing page's `Date.now` by an hour, once, against real processes: the ledger had 1,562 pictures in 52 s.

**Review.** An independent review stepped a Chromium page's date eight times, from a minute back to 31 years on, with its camera on and off. Both ends confirmed the same ledgers, of about 30 pictures a second. A real sleep was not tried.
