# The checker cut a report's seconds by true time (promise N1)

**How it showed.** Call 963 of `sweep --population 1000` had 17 seconds of broken audio in its report, and 19 in the records. At `461782dc`, call 11 had 17 frozen seconds for 19. Three of the calls of `--chaos 1000 --seed 71000001` were out too.

**Cause.** The reports were right. They count pictures by the receiver's clock and sound by the sender's, as [decided](../report-scores.md). The checker began at the same dial, but left out the clocks' drift. A few milliseconds move a frame into the next second.

| Call | True time | By the party's clock | So |
|---|---|---|---|
| 11 | Freezes end at 46.0013 and 57.0018 s | 45.9984 and 56.9981 s | Each spoils one second, and not two. |
| 963 | Sounds of 20.000 and 57.000 s are lost | A few milliseconds before | Seconds 20 and 57 each lack five frames, and not six. |

Two of the chaos calls were traced, and are like 963. The simulator captures a sound at each true second exactly, so any slow clock moves one.

**A receiver cannot know true seconds.** Speed every clock up by 64 ppm, and make every event that much earlier. Each party then gets the same packets at the same readings, and writes the same report. But call 11 now has those two freezes end before the true second. No score can be within one second of both in a call with three such freezes.

**Fix.** The checker cuts by the party's clock, for other tracks too. It still allows one second.

The trace showed a second fault, in the score itself. A lost sound that fell in a second's last millisecond lay exactly on the edge, and rounding could put it in the next: in 57 of 2,500 shapes of gap. The edge now lies between two milliseconds.

With no second allowed, in the 302 streams of the population's 60 worst calls, once:

| | Frozen seconds differ | Broken seconds differ |
|---|---|---|
| Before | 5 | 19 |
| The checker's mend alone | 0 | 0 |
| With the score's too | 0 | 0 |

Each call's avoidable bad seconds and wire ratio were the same in all three. In the 1,000 chaos calls no frozen or broken count is now out by over one.

**Not chosen.** Allowing either answer for a frame near an edge would pass these calls, and also a score that is really out.

**Not traced.** With no second allowed, 135 frozen or broken counts of the chaos calls still differ, by one. And `seconds` is 57 in those 302 streams, where the checker has 58. Both are within the promise. The whole population was not run again.

**Tests.** `TestAReportsSecondsAreThoseOfThePartiesClocks` and `TestSoundLostInTheLastMillisecondOfASecondCountsInIt`. Each fails without its mend.
