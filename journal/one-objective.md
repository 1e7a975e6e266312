# One objective, and one scheduler

**Problem.** The first sender chose a path, then sized a frame by the least of several limits, with another controller for groups. It had grown a rule for
each scenario that we tuned on, and 17 of them could be switched off at once with no change on realistic calls. It never asked what a second path would carry.

**Options.**

| | For | Against |
|---|---|---|
| More rules | Every test stays green | No gain on fresh calls |
| Limits, fed by the new legs | Small change | Path, copies and layers stay separate choices. Not built. |
| **One function of the legs' futures** | Path, copy, layers and rate trade against each other, and a fault is a missing cost | A search for every frame; soft prices keep hard promises less surely |

The first sender is the loser. Its last form, with the new router and playout, is the parent of `f8d2616`, and `008c406` is the one that we started from.
[docs/sender.md](../docs/sender.md) describes what replaced it, and [docs/results.md](../docs/results.md) has the final figures.

| Bad seconds, on calls of seeds 11 and 12 | First sender | This one, when we stopped tuning |
|---|---|---|
| 360 calls of every kind | 16.2% | 12.6% |
| of those, three or four parties | 28.1% | 19.7% |
| of those, two networks | 13.3% | 5.8% |
| 240 pairs, both on the new router | 10.3% | 9.3%, earlier |
| Calls over a geostationary satellite | 25% | 30%, earlier: **worse** |

So the joint choice pays where there is something to choose. On a pair with one network it gains about a point.

## Costs that were missing

Each of these was found by reading one bad call, and asking what the objective did not know.

- **A long pause is worse than two short ones.** With a linear worth, a thin link skipped frames in runs. The square of the gap spreads them out.
- **A frame's worth had a plateau** under the coarse ladder's first rung, so the search stopped at nothing, and thin links froze.
- **A key frame must be paid for sooner or later.** Priced alone, it was never worth its queue on a thin link, and the picture stopped for good.
- **A queue is dearer on a restless leg,** since all that waits there is late after a dip. Priced linearly in the spread, that also held calm links back. It is now an S-curve.
- **A seat has a price.** At 0.2 a frame, under the margin for any change, a call never went back to its direct path.
- **An idle network would have a queue too,** were it used. Without that, two equal networks each looked better than the other.

## The search for constants

Constants marked `searched` began as guesses, and were moved one at a time on 240 to 360 calls, where chance is about 0.4 points. Most are flat
over a factor of two, and we make no claim for their digits.

We guessed that an evolution strategy would find several points. Over 110 constants at once it found only noise. Over 40 it moved four: the worth of a gap and of a last repair,
the even queue, and the reports' share of an uplink. Every larger gain came from mending a belief ([legs.md](legs.md)).
A price on sending into a dip, beyond the queue's, gained nothing.

## What went wrong

- **We replaced the sender at one stroke,** and not in stages. It landed level with the old one, and with twenty whole-call tests red. Each of those held a lesson that
  the old rules had learned, and that the objective had to learn again as a cost. Several of them pass with little slack, so a small change of packet sizes can tip one.
- **It is not half the size.** Estimating, deciding and sending take about 5,000 lines. Policers, shapers and other people's queues each needed a model of their own.
- **A rebind costs more than it did.** We resent no audio on a path in doubt, and `calls/drain` had 4% bad seconds. One copy at its last chance, on wide paths only, makes that 1.7%.

## The planner in full, at `52c6befe`

### The objective

The unit is one natural log of one receiver's bitrate, for one frame.

    value = Σ receivers [ worth(kbps) × P(on time) − downlink's cost − toll ] − Σ uplinks [ cost × receivers behind it ]

**Worth** rises with the log of the bitrate, and more steeply until the picture is sharp, at 60% of the room or 1,250 kbit/s. While news is over 0.4 s late, it rises no further than that.
On a path that has dipped three times, under 15 s apart, it stops at 1,400 kbit/s, since all that is sent between a dip and its news must wait there.
Showing a frame at all is worth `1.2 + 0.3 g + 0.3 g²` after `g` skipped frames, because a viewer minds one long pause
more than two short ones. So on a thin link the sender skips single frames and not runs of them. Worth also rises while the floor of 150 kbit/s is owed.

**On time** is, over the futures `f`,

    P = alive × (1 − out) × Σ weight_f × Φ((400 ms − transit − wait_f − bytes / rate_f) / doubt)

`transit` is how old the receiver takes a frame to be that met no queue, by its own safe bound. `alive` is the router's belief that the path
reaches it at all. With a copy, a frame fails only if both paths do, allowing for a link that they share.

**Cost** on a leg is the growth in the square of its queue, since a queue delays every later frame and every resend:

    Σ weight_f × ((wait_f + bytes / rate_f)² − wait_f²) / (2 × (33 ms)²) × (1 + restlessness + thinness + severe loss)

On an idle, calm leg the best frame therefore takes about one frame's time to send. A standing queue makes bytes dear, so it drains. Besides that there are prices for
bytes sent into a possible outage, over a policer's limit, into loss, and on a metered network.
`bytes` includes the repair that the loss calls for, so **repair displaces video** and never adds to it.

**A toll** is paid for a relay's seat, for a relay that is not the call's home or is draining, for TLS, and for delay and loss.
So is one for a first path that is not half as likely to be alive as another, since sound goes by it even when no frame does.

The **reason** in each decision (`capacity`, `uncertain`, `random loss`, `sharing`, `late feedback`) names the largest cost of a sharper picture.

### The search

It starts from the last plan, and changes one thing at a time. Each layer's bitrate is found on a ladder, to 4%. Then every other path is
weighed for each receiver and for all at once, alone and as a copy, and on every third frame so is each way to group the receivers into layers.
A change has a price, such as a key frame, and is made once the gain that it would have brought has added up to that. So near-equal paths do not
flap, and a dead one is left at the next frame.

In a group that goes direct, paths that are within a factor of two share one layer, and take turns to be uploaded first. Their bottleneck may be the uplink, and each then measures its own half of it.
Beside a direct path, a relay is tried for 1.5 s now and then if the path is poor, and is held open for as long as it has no room for the floor or its news is 0.3 s overdue.
While a relayed path is restless, an idle network at either end that is not metered is kept warm: it gets copies, up to 60% of its rate. None are sent under a limit.

### When the forecast may be wrong

Three rules make a picture worth less above a bitrate. A picture has *stalled* when a report's own time shows that its frames have missed their deadline for 150 ms.

| When | The picture |
|---|---|
| It is over 1,500 kbit/s on steady legs, and news is later than it has been for 30 s, leaving out falls and thin spells | 300 kbit/s, for up to 0.5 s |
| No report has come yet, and news is 0.7 s older than the round trip | 150 kbit/s |
| News is 2.4 s older than the round trip, and every packet is also uploaded to a standby, or to two if there is room | With its copies, 45% of the uplink |

Over TLS the late frames of a stalled picture are given up. No picture there is worth more past 1,650 kbit/s, since all that is on the way when the link falls must cross it, and some of that twice.
Where over 3% of packets come too late, audio that is unacknowledged with 100 ms to spare gets a second copy, which goes by another connection.

A relay that gives its health as under 0.5 is swamped, and loss there is not chance. The most that is sent through it then falls by 18% a second, and afterwards rises by 6%.

### An encoder that lags

The lag is learned from how sizes follow orders. The plan's bitrate is then an order for later frames, and this one is
sent or skipped by the size that it is bound to have. An encoder hears orders only along with frames, so after a deep fall one frame is made and not sent.
After 13 frames in a row of under half their order, as of a still scene, old orders foretell nothing, and the encoder is taken to obey at once.

### Repair and audio

They are bought at the same price for a byte, in `plan.Outlook`. Whenever news comes, each unfinished frame's chance of
failing is worked out from its packets' fates, and repair is sent until that is under

    0.2  + price / 2                              while a resend could still follow
    (0.01 + price / 7) × (1 + time left / 60 ms)    after that

Repair for one receiver is at most its planned bitrate, or 300 kbit/s, times `max(4 × loss / (1 − loss), 1)`. A picture that stalls at that limit gives up its late frames.
So a short path resends what it knows to be lost, and a long one sends parity ahead. The code is a sliding window over GF(256). A loss on the uplink is
resent on the relay's news, without waiting for the receiver. A frame refers to the newest one that is likely to be decodable, so a lost frame seldom needs a key frame.
Audio rides in video packets where there is room, and is sent again by the same rule, or at its last chance if a wide path is in doubt.
Under random loss of over 5%, with sound arriving promptly and under 40 ms of queue, spare copies ride at once while `loss^copies > 0.005 + price / 1.5`, in at most 5% of the path.
A frame that is too late to play is mended only if a later one needs it. One layer's reference is priced for those who would get the frame, so a receiver that can get nothing does not make it a key frame.

A leg is **unaided** when it loses over 10% and its news usually takes over 0.7 s, so that no resend can follow. Repair and copies of audio are then worth 2.3 times as much, repair goes by the lower of the two
limits above, and reports go half as often. Small frames are cut into pieces of at most 330 bytes, and only about one frame in 17 leans on a frame that is known to have arrived.

Reports take at most 6% of the path. In a group one packet holds everyone's, but a party whose downlink is much thinner than the reporter's uplink gets only its own.

### The scheduler

Every packet leaves by `egress.Scheduler`, and is charged to the legs that it crosses. The order is control,
audio, repair, video, probes. A frame goes as one train, so that it measures the legs, up to the depth of their queues; the rest is paced at 1.05 times the
expected rate. A path that media does not measure gets trains of padding, unless a queue is forecast there. Where the leg is taken to be
thinner than sound, it gets them whenever its news shows no queue. A last token bucket of 5 Mbit/s holds whatever relays and receivers say. A copy on a second path is not charged to it.
