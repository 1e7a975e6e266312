# Measure each leg at its far end

**Problem.** On realistic calls the first sender had 14.7% bad seconds, where an ideal one that knows only the past has 4.9%. It measured a path
from end to end, by the receiver's reports. In a two-way call those wait in the same bad links as the media, so news of a falling uplink came after
the queue had been built. It could not tell which of two access links was at fault, and groups had a second controller to guess.

**Choice.** The relay [stamps](../docs/protocol.md#the-stamp) each packet in ten bytes that the receiver never needed. One estimator then serves every
leg, and runs where that leg's news comes first. [docs/estimating.md](../docs/estimating.md) has the formulas.

## Two ways to hear of an uplink

Commit `ce3a617` has the switches, in `flight/news.go`. The figures are for the same 360 calls of the population, seed 12. Chance alone moves the mean by about 0.4.

| News of the uplink comes | Mean | Worst 5% | Blank calls | kbit/s |
|---|---|---|---|---|
| Not apart: the first sender, at `008c406` | 16.2% | | | 1,116 |
| In reports, which return the stamp of the newest packet | 14.7% | 71% | 7.5% | 1,111 |
| From the relay, on the packets flowing back | 12.8% | 65% | 6.4% | 1,133 |
| **Both** | 12.5% | 63% | 5.6% | 1,137 |
| Both, but uplink losses are resent only on the receiver's word | 12.8% | 65% | 6.1% | 1,133 |
| Both, with `--controller reactive` | 18.3% | 81% | 13.1% | 1,122 |

The relay's own news is worth 2 points over reports: it skips the receiver's two links, and the wait for a report. The comparison is a little unfair to
reports, since ours return one stamp and not all, and have to guess which leg lost a packet.
Keeping reports too is within noise on the mean. We kept them for the call whose downlink on one network is dark, where they are the only news.

Resending on the relay's news gains 0.3, also within noise, and costs one condition. The relay itself does not resend to the receiver: it would have to
hold media, which the kernel path cannot, and we did not build that.

**Prediction buys 5.8 points.** `reactive` has the same news, objective, repair and paths, and one future in which rate and wait stay as last measured.
On the hand-written links the first sender's forecast had bought under half a point.

## Who estimates the downlink

The receiver, which sends a model of 13 bytes. The alternative, on paper only, was to return every stamp and arrival to each sender. But one sender sees only its own
packets, and the other senders' are then cross traffic; that was the first design's trouble in groups. One report now serves all senders.

## Wrong beliefs

Figures are on whichever set of calls showed the fault, so compare within a row only.

| We believed | What happened | Now | Bad seconds |
|---|---|---|---|
| The present estimate can say which trains to trust, and what the floor is | A low estimate could never rise, and wide downlinks read as thin | Any train bounds the rate from below | 71% → 28%, in two steps |
| Each relay's leg has its own queue | The planner fled to the "empty" queue of another relay, behind the same radio | Queues belong to access links | 27.7% → 22.2% |
| Direct and relayed paths are measured apart, so they differ | They flapped on the noise between two estimates of the same links | The path in use speaks for both, until the other shows itself quite different | 11.1% → 7.2% |
| A path's delay is its own | Others' queue made the path in use look longer than idle ones to the same receiver | It is the leg's, and every path that crosses it has it | 27 moves → 3 or fewer |
| Short-term noise is the forecast's error | Too gloomy on radios that flicker | The error is measured against what followed | |
| A small train measures an idle network | It fitted in a shaper's bucket, and read as unlimited | Trains last 40 ms | |
| One byte from 128 kbit/s up can carry any limit | A third of a thin link's limit read as none, and three senders built a queue of 400 ms | The scale starts lower | 62% → 8%, one call |

## What did not help

Believing rises less than dips; reporting more often than every 25 ms; and a prior that both directions fail together, which is worth nothing on the mean,
though it keeps some calls from freezing.

## What is left

[A later entry](last-points.md) took this further. About 7 points lay between us and the ideal. The safe bound on a frame's age takes 2.3 ([deadline.md](deadline.md)). Most blank calls that we read
sit behind somebody's TCP upload, in a queue of over 400 ms, where no frame can be on time whatever we send. The rest is mostly a 4G downlink that three senders
share, whose stalls nobody can hear of for 250 ms.
