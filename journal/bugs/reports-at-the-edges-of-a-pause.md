# Reports were out by 2 s at a crash, a camera's return and a short silence (VS1 to VS3)

**Found** in development, in 3 of 21,000 random simulated calls. A report may be out by 1 s.

| Id | Call | Cause | Fix |
|---|---|---|---|
| VS1 | `--chaos`, 5210779: two seconds of broken sound were not marked unsure, though the sender had crashed | The second of the crash counted as sure. Sound's seconds are the sender's, so the crash spoiled two that did. | That second is unsure. |
| VS2 | `--faults --jitter 2ms`, 5315506: a freeze just after a camera came on was not counted | A returning picture has 400 ms to arrive. That ran into the next second, which was excused though the picture had come. | The pause ends with the second in which a picture first plays. |
| VS3 | The same, 5315899: a silence of 0.8 s counted as two seconds of broken sound | Only the next frame says how many were never sent, and it was lost. A silence of under 1 s is no pause. | **None** |

**VS3.** The receiver gets the same packets as if those frames had been lost, so only the sender can mend it. Later frames cannot repeat the count, which means "just before this one" to every release, and verdicts rest on that.
A shorter wait before a pause would take Opus's silent frames, 400 ms apart, for pauses. So it needs a new field. Neither was built: this is by reading.

**Tests.** `TestTheSecondInWhichASenderVanishedIsUnsure` and `TestAFreezeCountsInTheSecondAfterACameraHasComeBack` fail without their fixes. `TestAShortSilenceIsNotReportedAsBrokenSoundWhenTheNextFrameIsLost` is marked.
