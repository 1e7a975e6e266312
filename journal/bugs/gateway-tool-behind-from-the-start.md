# A tool that was behind from its first frame was played late (W4b)

**How it showed.** Many tools report what they last sent as fresh. One that had captured for 3 s while it connected had its whole backlog passed on as fresh: 149 to 446 frames of sound, by how fast it caught up.

**Found** during the fixes or their review.

**Cause.** A frame was taken to be no older than it was behind the soonest so far. While a backlog is worked off, each frame is the soonest so far.

**Fix.** That is itself the sign of one. Nothing is sent while frames gain on the clock by over a tenth, and 50 ms besides, nor for 200 ms after, nor in the first 200 ms of a stream, or of timestamps that start again after a pause. `/status` says why.

**Test.** `TestABacklogThatAToolBeginsWithIsNotPlayed`, at 1.5 to 1,000 times the pace, fails without the fix, as does `TestABacklogThatBeginsAsTimestampsStartAgainIsNotPlayed`. The helper `habit.play` now calls `admit`, as the gateway does, where it called `age`.

**Cost.** Media starts 200 ms after a tool's first frame at the earliest; most tools' first report takes longer. A tool whose timestamps run too fast, as when it sends a file as fast as it can, is not played.

**Review.** An independent review found that a backlog worked off at 1.15 to 1.3 times the pace passed as fresh for up to 44 frames, since it gained too little in the first 200 ms. Until a stream is believed, any gain of over a tenth now keeps it waiting.
`TestABacklogThatAToolWorksOffSlowlyIsNotPlayed` fails without that.
A later one attacked the argument below, and found that it claimed too much: no clock is a tenth fast, and an encoder that only just keeps up does gain so slowly. A gain of over a fiftieth, and 100 ms besides, now stops a stream until a second after it ends.
Of a tool that began a second behind, at 1.04, 1.06 and 1.1 times the pace, 990, 857 and 529 frames of sound passed as fresh, and now 243, 124 and 64 (`TestABacklogThatAToolCreepsOutOfIsFoundOut`). None was refused of 2,000 tools that were in time but for jitter and stalls of up to 300 ms.
The cost is that timestamps which run over a fiftieth fast are not played. Timing the answer to a request for a key frame was thought through, and not built: it could show a queue behind the encoder, but none before it, and nothing of sound.
A third ran honest tools in virtual time for two minutes each. Clocks 1% fast or slow, and jitter of 250 ms, lost nothing more, and the tests with real GStreamer and Chromium pass.
But a tool that begins 200 or 300 ms behind and catches up in 4 s is now silent for 2 or 3.4 s of its first five, and a browser that falls 300 ms behind every 10 s, and catches up so, loses a fifth of its frames. Neither can be told from one that is further behind, so that cost was kept.

**A limit.** A tool that stays behind by the same time from its first frame on, and reports otherwise, cannot be found out. So [every tool's frames say that nothing bounds their age](../report-scores.md#what-an-age-rests-on).
Take an honest tool, and put a second of delay between its camera and the place where it stamps frames. Every byte that it sends, and every moment at which it does, is as before, and so is its answer to anything that the gateway can ask, such as a key frame or a report.
Only what the pictures show is older. So a gateway that refuses this tool refuses the honest one, as the SDK must believe `captured`.
The same goes, frame by frame, for a tool that catches up by less than a fiftieth, which looks like a fast clock, and for the first seconds of one that gains up to a tenth, which look like jitter.
Timestamps that start again after a pause are such a first frame too: in 300 random runs with about 20 steps each and stalls of up to 250 ms, 2 took some frame to be younger than it was, and none was refused.
A browser that stays behind for over a second is believed if its reports hide that, since it looks like one that has lost samples.
