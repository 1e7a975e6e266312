# A screen that had been replaced was still sent (E22)

**How it showed.** When one shared screen took another's place, the old one's last picture was sent as fresh until the new one gave its first.

**Found by** reading, while mending W22.

**Cause.** A screen that gives no picture is taken to be still, and the Worker was not told that the track had changed.

**Fix.** A change of track makes the Worker forget its last picture.

**Test.** "a screen that another has replaced…", in `ending.test.mjs`. Without the fix, 31 old pictures were encoded in a second. It was not run in Firefox.

**Cost.** None. Viewers keep the last picture that they had, as in any freeze.

**Review.** An independent review changed tracks 12 times in Chromium, among cameras, still screens and their clones. The viewer saw each new picture, and the call reconciled. A clone that gave no picture was shown as frozen.
