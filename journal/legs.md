# Measure each leg at its far end

**Problem.** On realistic calls the first sender had 14.7% bad seconds, where an ideal one that knows only the past has 4.9%. It measured a path
from end to end, by the receiver's reports. In a two-way call those wait in the same bad links as the media, so news of a falling uplink came after
the queue had been built. It could not tell which of two access links was at fault, and groups had a second controller to guess.

**Choice.** The relay [stamps](../docs/protocol.md#the-stamp) each packet in ten bytes that the receiver never needed. One estimator then serves every
leg, and runs where that leg's news comes first. The formulas are [below](#the-model-of-a-leg).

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

## The estimator in full, at `52c6befe`

### The model of a leg

A sample is one packet: when it entered, when it arrived or that it was lost, and its size.

**Delay** is `base + wait`, and `base = floor + ambient`. The floor is the least delay of the last 6 to 12 s. The *ambient*
delay is what a frame's first packet meets after the bottleneck has had a pause, which is other people's queue.
The floor rises only slowly, since a queue of ours can stand for long. But a delay that no rate of ours moves is a longer route, and becomes the floor:
one that stays within 2 ms while we yield a fifth of our rate to it, or for 2 s, or that has stood for 12 s with no picture on the leg.

**Rate** is bytes over the time that they surely spent in the bottleneck, either within a frame's train of packets, or while
a queue stood. So a leg is measured without filling it. Bytes that a token bucket lets through at once do not count.
Once such a shaper has often been seen at one rate under 700 kbit/s, a train that fits its bucket shows at most 1.55 times what the leg carries.
The limit ends once twice the bucket, and 6 kB, have got ahead of the shaper's rate with no queue.
There are three means: `last` over 6 to 26 ms, `level` over 0.4 s, and `usual` over 4 s. The forecast for the next 250 ms is

    swing = ln(last / level)
    rate  = level × exp(β × swing)

where β is learned on each leg, apart for dips and rises, by regressing what followed on the swing. On a radio that
flickers it is near 0, and on one that fades it is near 1. A swing far beyond the usual is a new level, and is believed whole.
`spread` is the mean error of this forecast, in logs, and `stalls` is how often the leg stops for 100 ms.

**Loss** is a belief over nine levels, from 0.02% to 40%, updated by Bayes's rule at each packet and forgotten over 8 s. A loss behind a
deep queue of our own is an overflow instead: it cuts `depth`, the most that is sent in one burst. Loss by chance buys repair, and does not lower the rate.
A packet that only a report has timed does not count: it is spoken of because it arrived. But if no news of an uplink comes, and the downlink is clear, what the reports leave unacknowledged was lost on the uplink. On an unaided leg the loss is at least its mean over 2 s.

**Over TCP** a packet that was overtaken is being resent, and counts as no loss. A leg that is full under 450 kbit/s is given as what it delivers. If it has just been so, and a tenth of its packets begin a hole,
resends take room that no estimator sees. Until the holes thin out, it is given as 280 kbit/s for each sender, or as 1.05 times what it carries if that is more.

**A limit** is set where a train overstates what we may have: by a policer, whose losses
fit a token bucket, or by a queue that other traffic keeps standing. One brief queue alone leaves no limit behind. A policer is looked for down to 200 kbit/s, and takes more proof under 400, or over 70% of the leg's rate.
Losses count as the policer's only if more than its rate was sent. Where two packets in three are lost on a wide leg, a looser fit will do, and after 5 s none. That guess lapses once 100 packets in a row have passed, and for 3 s the model then gives the highest rate as its policer's, which ends the ration.
The sender gives a policed leg as a thin one of that rate, its ration, and spaces the packets out. While news is late the ration never rises, and nothing else is probed unless the leg has no room for a picture. If heavy loss goes on under the ration and then ends, the ration ends too. A leg that loses over a third takes the ration of any other that crosses the same link.

### From a model to futures

News is always old: 30 ms at best, and 2 s at worst. `leg.Queue` brings it up to date by replaying
every packet sent since, for up to 30 s and control packets too, through the bottleneck:

    free = max(free, entered) + bytes / rate        for each packet in flight
    wait = max(free - now, 0)

No packet is taken to wait over 0.8 s, or 1.2 times the last wait that was heard of: a full queue drops the rest.
It does that for four futures, which stand for the whole spread of outcomes.

| Future | Rate | Weight |
|---|---|---|
| High | `rate × exp(spread)` | 0.15 × (1 − out) |
| Expected | `rate` | 0.70 × (1 − out) |
| Low | `rate × exp(−1.35 × spread − 0.05)` | 0.15 × (1 − out) |
| Out | stopped, for 1.5 times as long again as it has been | `out = odds / (1 + odds)` |

    odds = stalls × min(age, 0.3 s) + P(pause) × overdue / 0.09 s

`overdue` is for how long the far end is *known* to have had nothing that it was owed, and `P(pause)` weighs that against those
packets all being lost. News that says "nothing has come" is evidence. No news is not: a silent way back raises `out` only by the
chance, learned on this leg, that both directions fail together. A failover forgets what was in flight, and remembers it again if the relay turns out to be alive.

News is **late** while it takes over 0.7 s to come, not counting the wait of the packets that it speaks of, or a queue on the way back. One prompt report ends that.
Two things override the futures.

**A thin leg must prove that it has widened,** since faster trains may only have passed in a shaper's bucket.

| | With prompt news | With late news |
|---|---|---|
| The proof is the rate, under 700 kbit/s, at which a queue has left for | 0.3 s | 0.1 s. A call starts with one of 450 kbit/s. |
| Packets in flight may risk this queue at that rate, and a tenth of what has got ahead of it | 120 ms | 50 ms |
| The bucket is taken to hold | 48 kB | What has been measured, or else 48 kB |
| The leg is tried by | The picture | A burst of 5 kB more than a small bucket holds, once nothing has waited for 1 s, unless loss is over 5% |

A packet that waits shows that the bucket is empty. The proof ends once 1.15 times its rate, and 3 kB more than the bucket can have saved since, have passed.
A packet that waits though the leg has had time to spare shows how small the bucket is. A leg with none needs no proof.
With prompt news a proof also lapses once no queue has borne it out for 30 s times the square of the seconds for which one did. With late news it is the least rate too, until a queue is heard of.
So a picture is sharp again within about 2 s of its link widening, or 5 s with late news. With late news behind a bucket of over 10 kB, the rate rises only by 3% for each 3 kB that get ahead.
A leg that media moves to takes the proof of the one that crossed the same link. A network that has carried no media for 0.5 s loses its own.

**With late news, a leg falls when the way back does.** If the peer's media collapses to under 40% of the leg's rate, and under 700 kbit/s, the leg is given as what that delivers, with 30% loss,
until its own news says how it fared. Frames from before are not leant on, and the picture waits up to 0.8 s for them to drain. This does not apply to a leg that has shown that it fails alone or that wavers as a radio does, or to a way back that has already fallen in the last 15 s.
News also counts as late once it is 0.3 s later than the media that comes by the way back.

`--controller reactive` replaces the four futures with one, in which rate and wait stay as they were last measured, and changes nothing else.
