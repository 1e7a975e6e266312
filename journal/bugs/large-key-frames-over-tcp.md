# No picture played over TCP if key frames were large (DE4)

An independent test of devices found it, with `KeyFramesOnly` and key frames of 700 kB on a clean link.

**Cause.** Over TCP, frames that are long overdue are given up. Those behind such a key frame always are, and giving them up ordered another as large. The rule for UDP already weighed that.

**Fix.** They are kept if only another bulky key frame could follow. Nothing changes for other encoders.

**Test.** `TestAPictureStartsOverTCPThoughItsKeyFramesTakeSeconds` fails without it. The script that showed it passes.
