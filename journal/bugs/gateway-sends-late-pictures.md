# A gateway's watcher was shown late pictures (W5b)

**How it showed.** Up to 1 picture in 100 reached a WHEP tool after its deadline, since later ones referred to it. Chromium put such pictures out like any other: 81 pictures where 78 were in time.

**Found** during the fixes or their review.

**Cause.** RTP cannot say "decode, but do not show". The gateway stamped a late picture 11 µs before the next, and relied on the tool to go by timestamps.

**Fix.** It is said in the picture itself. A late VP8 picture has its `show_frame` bit cleared (RFC 6386, section 9.1), so that it serves as a reference and no decoder puts it out.
H.264 has no such bit, so a late picture is not sent, and a key frame is asked for. Nothing is held back any more.

**Test.** `TestAWatcherIsSentNoLatePictureToShowAndOnlyWhatItWasSentIsPlayed` reads the packets, for both codecs and for late key frames. `TestABrowserThatWatchesDecodesNoLatePictureForShow` counts what Chromium's decoders put out. Each fails for both codecs without the fix.
By hand, a stream of 120 pictures had the bit cleared in 12, key frames among them. FFmpeg's own decoder, libvpx, and GStreamer's `vp8dec` and `avdec_vp8` each put out the other 108, bit for bit as before.
Firefox, once and by hand, counted 272 pictures decoded where 276 had been sent in time and 15 late, and needed no second key frame. The play `gateways` 4369, which once had 253 late pictures, breaks no promise.

The first test replaces two. `TestAWatcherIsLeftWithNoLatePictureAndOnlyWhatItWasSentIsPlayed` asked for the 11 µs, which was the bug. `TestAWatcherIsSentNoLatePicture` asked that a late picture not be sent and yet that the next,
which refers to it, count as played: no watcher could decode that. Their other checks are kept. The audit's checker now excuses a late picture only by that bit.

**Cost.** None with VP8 and those four decoders, or Firefox. With H.264 each late picture costs a key frame, and the picture stands until one comes in time. So it does in Chromium with VP8, which asks for a key frame whenever its decoder puts nothing out:
15 late pictures cost 15 key frames. That policy was measured when [first tried](played-means-played.md), and not again: up to 5% of the pictures with key frames six times the usual size, and 55 to 61% on two bad links with twenty times.
A watcher of those two kinds sees nothing for as long as every key frame is late. The gateway's log says so at the first.

**Review.** An independent review read the test that replaced two, and the audit's change. Both are stricter: a late picture must now be hidden by that bit or not be sent, and a hidden one does not end a gap. It made no attack of its own.
A second review of the audit's change agreed. The tool puts back only that one bit before it takes the checksum, and only for video.
