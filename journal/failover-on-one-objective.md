# Failover and the floor, on the new sender

**Problem.** The new sender had no failover logic, only a chance that each path is alive. By the strict rule 7 of 150 `sweep --faults` calls were late
(median 440 ms), and 33 of 40 `--cliffs` broke the floor. Traces, frame by frame, showed wrong beliefs rather than missing modes.
[docs/sender.md](../docs/sender.md) says how it works now. Other work landed between these steps, so the figures show direction, not exact credit.

## Failover

| Wrong belief | What it did | Late, and median |
|---|---|---|
| As it was | | 7 of 150, 440 ms |
| A new relay means a new link | Its first packets queue, so the floor is too high and later ones look instant: 430 kbit/s was read as 1,700. Each sender also took the whole downlink. | 3 of 150, 422 ms |
| Spacing measures a leg over TCP; the receiver is at the new relay when we are | 6 Mbit/s was read as 20. Frames leant on ones that nobody was there to get. | 2 of 150, 386 ms |
| A dead path's delay goes with it | With late feedback the next path seemed quick to report, so nothing was protected: 3 s undecodable. | 0 of 1,000, 348 to 354 ms |

**A sender that hears nothing** used to send beacons, three small frames a second, which the strict rule calls a trickle. It now copies everything to the
standbys after 0.8 s. Charging the copies in full cut a dark spell's picture from 1,240 to 763 kbit/s, so they pay for queue but not for the risk of an outage.

**Our own mistake.** Giving up every late frame that a restart passed over also gave up those that late feedback had yet to acknowledge. The sender was left
with nothing safe to lean on, and made key frames for ever. Only frames with a known hole are given up now.

## The floor

| On `--cliffs` | Calls that break it |
|---|---|
| As it was | 33 of 40 |
| A climbing lag on the way back becomes the low future of the way out | 14 of 24, mostly by bitrate now |
| Each receiver is owed what it lacks of 150 kbit/s | 11 of 36 |
| Aim 8% over it; a dearer queue under severe loss; more repair for the first frames back | about 1 in 20 |

The debt is a special case, kept because the floor is a promise: without it 47 of 120 streams fell under 135 kbit/s, against 20. On 240 pairs of the population neither it
nor the fall moved bad seconds beyond noise (10.13% against 10.17%).

## What failed

None of these was kept.

- Assuming loss for as long as a leg is collapsed: more long gaps (6 against 4 of 120 streams). The gap is the queue's, and repair lengthens it.
- Counting losses as chance once the queue has grown past them: no gain.
- Restarting from a safe frame on every frame after a collapse: no gap over 1 s in 140 streams, but 5 fell short of the bitrate, against 1.
- Repaying the debt faster, or aiming 20% over: the link overfills and the bitrate falls.
- Taking a TCP uplink to be empty after a move: 10 of 16 late against 2. The party's own media then holds up the acknowledgements that its downlink needs.
- A lower bound on a TCP leg's rate: no gain.

## What is still weak

The old sender kept the floor on 4,000 direct cliffs, with a table of constants for severe loss. This one does not. It sends about 2,400 kbit/s into the cliff, not 2,200,
and the first five seconds have a margin of about 25 kbit/s. A group that loses its region with a party on a thin uplink over TLS takes about 1,050 ms, and is late in one call of 16.

## The last mends, and what a green test does not show

`TestRandomCallsBreakNoPromise` and the floor's test were the last to fail. We traced each failing call, and mended the belief at fault:

| Wrong belief | Mend |
|---|---|
| Only a downlink's queue matters when repaying the floor | The uplink's counts too: 25 of 40 relayed calls break the floor both ways, against 32 |
| Standing firm beside TCP always pays | Near the deadline, sending less shortens its queue |
| A path's delay falls as slowly as it rises | A quick packet is believed at once |
| A resend is worth any backlog if a key frame is dear | Not one that outlasts the deadline |
| A move proves that the uplink is well | Not a move back to a relay in doubt. Skipping the reset altogether tipped three other calls, so a restless uplink's rate is halved instead |
| What a spoiled relay showed is the leg's | Its late news, its queue and its limit are dropped with it |

After each, one to three of the test's 100 calls failed, seldom the same ones, until none did. **So that pass is partly luck, and these mends were chosen on calls that failed.**
Halfway through, 300 fresh random calls had 17 late failovers by the lenient rule, against 15 before: no gain. Together they also brought back gaps of up to 3 s
among twenty calls on one link, whose test had been green for half an hour, and is behind the `failing` tag again. We did not find which mend did that. [Later](severe-loss.md#rules-that-had-been-chosen-on-failing-calls) these rules were tried on fresh calls, and that test is back.

## The rules in full, at `52c6befe`

### Finding the next relay

- **Noticing.** Each party sends some packet at least every 40 ms. The alarm is a silence of `1.5 × the longest recent gap + 10 ms`, kept between 70 and 400 ms.
  Pings to the relays start up to 200 ms before a slow alarm, since they take no seat.
- **Blaming.** Silence is nearly always an access link's. A relay is down only when it ignores Pings that another relay answers.
  A region is given up once two of its relays have each ignored one, and none there has answered.
- **Meeting.** All parties hold the same order of relays, and each goes down it alone. Where seats are plenty, a party joins the first standby at the alarm, before any proof.
- **Listening.** Every party leaves its address at two standbys, which costs no seat (`relay/listen.go`). Once any party takes the seat, packets pass both ways for all of them.
  So a call moves as soon as its best-connected party can, and does not wait for a Join that is behind a satellite or a stalled uplink.
- **A dark way back.** A party that hears nothing, or only what has queued for long, cannot tell that its relay has died. Once its newest sign of that relay
  is 800 ms old, it copies all its media to the standbys, each packet for its own receivers, and pays for the copies in bitrate. If it gives up a seat there meanwhile, it listens again at once.
- **Whose seat.** A Join claims a failover, and so a relay's reserve, only once the call has no seat that stands. Until then it is a move, as is a flight from a poor relay. A move's refusal does not hold up the failover.
- **A relay that is replaced.** If two ids share an address, the one whose key signs the replies has it. Only a coordinator can give an id a new address, so news that a silent relay has moved draws a Hello. So does 5 s in which only the home answers, if over three relays are known.
- **A slow relay.** When all sound has come too late for 100 ms, two rounds of Pings go out. If a standby in another region overtakes the home, the call leaves: a queue in an access link would have kept them in order.

### What the sender believes

| The path is | Chance that it is alive (`plan/toll.go`) |
|---|---|
| Open | 1 |
| Doubted, but its relay answers | 0.9 |
| Opening, and the relay has said that the peer is there | 0.85 |
| Opening | 0.35 |
| Doubted, and its relay is silent; or direct and Doubted, while a relay between the same networks is still heard | 0.25 |

A frame's worth is multiplied by that chance, so copies and then a move follow by themselves. A group sends directly to each receiver only while no relay serves.
Until then its direct paths are taken to have the same queue as the receiver's downlink.
A relay does not serve if reports have timed it at 390 ms, or at 350 ms while the picture has stopped, or if the peer's direct packets have overtaken its own by enough to make it that long. Beside a direct path that is not as long, it then counts as 0.25 alive, and is seldom probed.
While a direct path is open, a path that is opening gets its 0.85 only for as long as the peer is heard by it.
A relay's path is no more alive than the direct one between the same networks until it has been heard for longer, and feedback does not count. While that direct path has collapsed, it is no nearer either.

A path that no report has timed gets the length of one that has been, give or take what probes say. While no path serves, a guess that is too long to play is shortened, so that media goes there and corrects it.

### What a move keeps

Most late failovers are a second freeze, caused by the sender overfilling a link just after the move. So:

- **A link is the same link.** Rate, loss and each sender's share of a downlink carry over. Only the leg's length is new, and probes have measured it by the relay's clock.
  So a first packet that waited in a queue does not pass for distance.
- **With late news, a direct path speaks for its access links.** They have at least its rate, up to 300 kbit/s, and waver no more, whatever probes say. If it fails while thin, that rate stands as proven.
- **For 1.5 s, and until there is news, a leg is given as 65% of its rate,** or 85% if it is thin, and repair is worth three times as much.
  If news takes a second and the rate wavers, it is 28%, though not under 480 kbit/s.
- **For 1.8 s a picture is *resuming*,** and must only not freeze again. In a group, over TLS or with slow news, it is held to a tenth of its path, or to the floor, and what it lacked is not made up. No probes go with it, and a queue is 2.5 times as dear. A group is slow to go back meanwhile to a relay by which that receiver is still not heard.
  It never skips more than two frames for what the forecast says, and an encoder of key frames only keeps its layers.
- **A false alarm leaves no trace.** If the old relay turns out alive, what was in flight is taken to be still in the leg.
- **A new TCP connection starts slowly.** Until there is news, it is given as 680 kbit/s shared among the senders, though no less than 400 each.
- **Frames that were in flight are resent** only if they can still play, and take the path under 50 ms. To save a key frame, late ones may take 120 ms.

### References

A frame is useless if the one that it is predicted from was lost. The next leans on a frame that the receiver has *acknowledged*, at up to twice the size, when:

- the receiver may not be at the new relay yet;
- a frame that is already late still has holes;
- over TLS, a frame's acknowledgement is 80 ms overdue; or
- no resend could be in time, and the unreported frames add up to a risk of 0.42, at `0.03 + loss / 2` each, and 0.12 more just after a move.

With no news and nothing acknowledged to lean on, there is a key frame every 0.6 s. So there is from an encoder that has only key frames, after a failover with slow news, until one is acknowledged.

### A path that drops large packets

The reports show that all over some size was lost for 0.35 s, and little else. Packets are then cut to fit, though not under 300 bytes,
and frames in larger pieces are given up. At most about 1,500 of them go in a second, which is under a relay's limit. While nothing arrives, a small packet goes with each frame, since a loss shows only when a later packet arrives. Five times a second, padding tries a size that is 30% larger. If what is sent is still dropped after 0.7 s, the call flees the relay,
at most once in 15 s, and only to one by which the way is under 350 ms.

### When a link collapses both ways

The report that would tell of it waits behind the peer's media. So the sender watches that media: packets that keep coming, each later than the last,
are a fall in rate, where an outage is silent. (Lag is followed by path, since a farther relay is no fall.) Once the lag has climbed 10 to 30 ms more than it usually does, the low future of each leg is
the rate at which they come, and video stops within about three frames. Each receiver is then *owed* what it has lacked of the 150 kbit/s floor, up to
one second's worth, and frames are worth more until that is repaid.
