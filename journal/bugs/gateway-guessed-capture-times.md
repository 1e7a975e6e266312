# The gateway passed old frames as fresh (W4)

**How it showed.** After the gateway was paused for 2 s, 82 frames played late, up to 2.03 s after capture.

**Found by** the independent review of `a965b38`.

**Cause.** It guessed the zero of a tool's timestamps from when frames arrived, and guessed again whenever they fell a second behind.

**Fix.** The tool's RTCP sender reports date a frame, and only if they agree with this machine's date, or once did. Nor is it ever younger than the frame that came soonest shows. Until then, or while frames are too old, nothing is sent, and `/status` and the log say why. The old estimate moved to `internal/proving/browser`, where it only scores plain WebRTC.

**Test.** `TestAToolThatIsAlwaysBehindIsNotPlayedAndIsToldWhy`, which fails with the first fix, and `TestAFrameIsDatedOnlyByItsToolsReports`. `TestABacklogIsNotFreshThoughItsToolsReportsSaySo` fails with reports alone, and the play `gateways` 999, which showed that, now breaks no promise. The first case, `TestAGatewayThatWasHeldUpPassesOnNothingLate`, passes, as do the tests with Chromium and GStreamer. `testdata/gstreamer.py` now handles latency messages, with GStreamer's default settings. The test with Chromium now takes a report id that has its stay.

**Cost.** A tool's media waits for its first report: a browser is asked for one, and GStreamer's took about a second. A tool that sends none, or false ones, is not played at all. Nor is one, other than a browser, whose timestamps have fallen 400 ms behind for good: its packets are those of a queue that stays. A frame's age is taken to be 5 ms more than the report says, or 20 for sound. Bad seconds through the gateway were not measured.

**What failed.** GStreamer 1.22 stopped sending when asked for a report (RFC 6051), so only browsers are asked. Its reports ran at twice the true rate in a pipeline that does not handle latency messages (turning off `rtcp-sync-send-time` also mends them). Taking each report at its word let one frame through at 400.5 ms, since pion dates a timestamp by when it sent it: hence the 20 ms, and the earliest of reports that nearly agree.

**Review.** The first fix guessed again only once the lag had been level for a second. An independent review replaced it: a tool that is always behind, or a gateway held up from the first packet, still fooled it. A second review mended two bugs that going by reports had brought in. A tool built on pion that slept for 3 s had its backlog shown up to 3.1 s old, since it reports what it last sent as fresh. And a tool whose reports ran over 200 ms behind its frames was never played. OBS and FFmpeg were not run.
A further review found that timestamps which stepped back by 0.4 to 1 s were taken for a backlog, so a tool with true reports was refused for good. Any step back of over 200 ms between two frames now starts the dating afresh: the case "timestamps that step back" fails without that. By reading, the changes to `gstreamer.py` and to the tests' helpers are as strict.
Another tried steps back of 0.1 to 1.1 s, once in a backlog and twice without one, and found W4c: starting afresh also forgot a backlog, so a tool whose reports hid one had 3 s old frames played, even after one packet out of order.
A step back now keeps the lag that there was, and the way back from packets out of order is no catching up. `TestAStepBackInItsTimestampsDoesNotMakeAToolsBacklogFresh` fails without that, and has gained a restart, many such packets, and a tool that is in time. The review's steps, run again, let nothing late pass.
The cost is that a tool which was refused as behind is no longer forgiven when its timestamps start again.
An independent review broke that mend twice. A jump forward of an hour cleared a backlog (749 frames passed that were 3 s old), and so did packets out of order once the timestamps had started again (628).
Both are mended [with W4d](gateway-refuses-stepped-timestamps.md). FFmpeg 5.1, which Debian 12 has, lists no WHIP muxer and so could not be run.

**Still open.** [W4b](gateway-tool-behind-from-the-start.md).
