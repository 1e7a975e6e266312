# One party could make a browser hold gigabytes (W12)

**How it showed.** A VP8 key frame of 8192 by 8192, in 112 kB, grew two browsers by 2.7 GB together, and cost the honest party 2 s of sound.

**Found by** the independent review of `a965b38`.

**Cause.** Whatever came was decoded, queued and drawn at the size that it asked for.

**Fix.** `size.js` reads the size from every frame before a decoder sees it, whether or not it is called a key frame, and from every H.264 parameter set in it. Over 8,704 macroblocks, or in a form that decoders might read differently, the frame is lost. The canvas takes a picture's own pixels, and not its aspect ratio. For each party there are now bounds on what waits in a decoder (150 frames or 8 MB), decoded pictures (12), blocks of sound (64), and how often a failed decoder is replaced. The page keeps 1,000 messages, and lays them out once a frame.

**Test.** `hostile.test.mjs`: real VP8 and H.264 of 4096 by 2048 between two Chromiums, openly and behind small key frames; crafted parameter sets; and a decoder that never answers. The real pictures and the decoder fail without the fix. The first case was rerun at that smaller size, and by the pictures decoded, not by memory. The bounds on decoded pictures, sound, new decoders and the page's messages have tests there too, which fail when they are lifted.

**Cost.** A native party or tool that sends more than about 1920 by 1080, or H.264 that is not 8 bits and 4:2:0, is heard but not seen in a browser. By arithmetic, 16 references in each of three layers still let one party take about 170 MB.

**Review.** An independent review gave `size.js` 30 streams from x264, in three profiles and five sizes, some asked to be interlaced and to have scaling matrices. It took all those up to 1920 by 1080, either way up, and refused those of 2560 by 1440.
Another drew and spoilt parameter sets at random, and gave the 30,000 that `size.js` passed to FFmpeg 5.1's decoder. None that it parsed asked for over 8,704 macroblocks.
A third gave the real `Player`, in a Worker of Firefox 153, VP8 and H.264 of 4096 by 2048, openly and behind small key frames. None was decoded. With `size.js` taken out, three of the four were. That was one run, with no network, and is not in CI.
