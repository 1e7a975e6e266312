# FFmpeg over WHIP played nothing for 24 s

**Found by** an independent review, with FFmpeg 9.0.

**Causes.** FFmpeg misses the gateway's first DTLS flight, and pion waited a second to send it again. FFmpeg then worked that second off at 5%, which the gateway rightly refused as a backlog.
It also begins with half a second of frames at once, and its first sender report calls the oldest fresh. The later ones then seemed to come from the future, which the gateway took for a jump in the timestamps, so it waited 5 s for the next report.

**Fix.** DTLS is sent again after 50 ms. A frame that overtakes a report by a little moves that report back, which only makes frames older than the tool says.

| From the offer, with `-g 30` | Sound | Picture |
|---|---|---|
| Neither | none in 10 s | none in 10 s |
| The DTLS timer alone | 5.1 s | 5.5 s |
| The report's fix alone | about 8 s | about 8 s |
| Both, five runs | 0.41 to 0.71 s | 0.51 to 1.51 s |
| GStreamer 1.22, three runs, which needed neither | 0.54 to 0.60 s | 0.48 to 0.82 s |

After outages of 0.7 and 4 s, both tools' sound and picture were back within 0.35 s. That is partly where the key frames fell: FFmpeg's picture can take a second.

**Not mended: FFmpeg ignores PLI.** With its default of a key frame in 250, a picture starts or resumes up to 8 s late. The gateway could keep all since the last key frame and send it as references,
but that is seconds of video on a link that has just failed, and a watcher's H.264 decoder would show it. So the manual's command has `-g 30`, and the log and `/status` say so to a tool that leaves a request unanswered for 1.5 s.

**Tests.** `TestAToolThatOvertakesItsFirstReportIsPlayedBeforeItsNext`, `TestAToolThatIgnoresRequestsForKeyFramesIsToldWhatToSet`, and the two `...PlaysAndRecoversFromAnOutage`.
Only FFmpeg's shows the DTLS timer, and it is skipped where FFmpeg is older than 8.
