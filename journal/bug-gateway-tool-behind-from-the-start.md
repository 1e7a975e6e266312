# A tool that was behind from its first frame was played late (W4b)

**How it showed.** Many tools report what they last sent as fresh. One that had captured for 3 s while it connected had its whole backlog passed on as fresh: 149 to 446 frames of sound, by how fast it caught up.

**Cause.** A frame was taken to be no older than it was behind the soonest so far. While a backlog is worked off, each frame is the soonest so far.

**Fix.** That is itself the sign of one. Nothing is sent while frames gain on the clock by over a tenth, and 50 ms besides, nor for 200 ms after, nor in the first 200 ms of a stream, or of timestamps that start again after a pause. `/status` says why.

**Test.** `TestABacklogThatAToolBeginsWithIsNotPlayed`, at 1.5 to 1,000 times the pace, fails without the fix, as does `TestABacklogThatBeginsAsTimestampsStartAgainIsNotPlayed`. The helper `habit.play` now calls `admit`, as the gateway does, where it called `age`.

**Cost.** Media starts 200 ms after a tool's first frame at the earliest; most tools' first report takes longer. A tool whose timestamps run over a tenth fast, as when it sends a file as fast as it can, is not played.

**Review.** An independent review found that a backlog worked off at 1.15 to 1.3 times the pace passed as fresh for up to 44 frames, since it gained too little in the first 200 ms. Until a stream is believed, any gain of over a tenth now keeps it waiting.
`TestABacklogThatAToolWorksOffSlowlyIsNotPlayed` fails without that. A slower gain is not told from timestamps that run fast, and stays under W4b.

**Still open.** A tool that stays behind by the same time from its first frame on, and reports otherwise (`TestAToolThatIsBehindFromItsFirstFrameAndReportsOtherwiseIsNotPlayed`, marked). No fix is possible.
Take an honest tool, and put a second of delay between its camera and the place where it stamps frames. Every byte that it sends, and every moment at which it does, is as before, and so is its answer to anything that the gateway can ask, such as a key frame or a report.
Only what the pictures show is older. So a gateway that refuses this tool refuses the honest one, as the SDK must believe `captured`.
The same goes, frame by frame, for a tool that catches up by less than a tenth, which looks like a fast clock; one that gains up to about a third is found out only after its first 200 ms.
Timestamps that start again after a pause are such a first frame too: in 300 random runs with about 20 steps each and stalls of up to 250 ms, 2 took some frame to be younger than it was, and none was refused.
A browser that stays behind for over a second is believed if its reports hide that, since it looks like one that has lost samples.
