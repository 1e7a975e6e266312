# Telling a satellite from a jam

**Problem.** [The deadline's rule for long links](deadline.md) watched an idle link's delay, and then twelve video symbols.
A short link behind somebody's full queue could pass both. The audit found 3 of 120. We then drew jams on purpose (`sweep --jams`:
up to 100 Mbit/s, barely overfilled or slowly draining, some changing direction), and **443 of 2,000** played late.

| Option | Jams that play late | Cost |
|---|---|---|
| Watch the idle link (`32f5c77`) | 443 of 2,000 | |
| Never assume (`LongLinkNever`) | none | No satellite plays. |
| **Load the link, and watch that** | 0 of the same 2,000; 1 of 2,300 others | `calls/satellite` starts up to a second later: 3.8% to 5.2% bad seconds, where 7% is allowed. |

**Choice.** A standing queue has no room: what we add is dropped, or makes it longer. So while the receiver doubts, the sender sends a
small stamped marker before each frame and tops its video up with ballast. The link is believed once the markers' delay has
kept to one floor under 40 kB of load, and the losses pass a sequential test (`clock/proof.go`).

| The markers | The floor must stand for | The test |
|---|---|---|
| Still: 80% within 0.3 ms of the floor, or 85% of those within 0.1 ms | 0.7 s | 4% loss against 14%, at 100 to 1 |
| Restless | 2.5 s | that, and 1% against 4% |

A full queue holds still only when it is so overfilled that it drops a seventh of our packets. One that is barely overfilled drops 3%, but wanders.

**What failed.**

- One test, at odds that rose with the wandering (`7fa4fcc`), passed 1 of the 900 hardest jams, and 4 once it was eased for the lab.
  Higher odds do not help against a queue that drops less than the test supposes. With the second test none passed.
- Counting only markers exactly on the floor cost a busy host in the lab a second, and a thin link several: there they wait behind our own audio.
- One proof served all of a party's networks. An independent review gave a phone a satellite and a jammed radio, and 23 of 24 calls played
  late. Each pair of networks now has its own guess and proof, from echoes that came and went by it. None of the 24 does.
  The review then swapped the two behind one interface (2 of 6 late), so a proof also lapses when the round trip falls by over 50 ms.
- Sending only ballast until the first report gained nothing, at 350, 500 or 700 kbit/s. The time goes on counting packets.

**Still open.** A queue that an outage left on a fast link, and that drains just as fast as we fill it, is still and loses nothing:
`sweep --jams 1 --seed 31415205` showed it then, and `--seed 16191593` plays late at `28b0475`. A load that varied on purpose should show it, and is not built.
After the last change, none of 1,500 more played late (`--seed 880001`). About 3 jams in 2,000 break the promises on ledgers and reports, as they did before;
in the one that we read, the link was too full for the parties ever to meet.

## Once it is believed

A satellite leaves a frame 20 to 70 ms of slack, and three habits of shorter links spent it. On 300 fresh calls
(`sweep --satellites 300 --seed 770001`) bad seconds went from 29.4% to 18.1%, and calls over the wire guard from 83 to 31.
About 11 of those points are the start, in calls of 30 s.

| Cause | Cure | 200 calls that we tuned on |
|---|---|---|
| Clock drift passed for neighbours, and dithering then held frames for up to 25 ms. | Dither only within the slack. | about 3 points |
| Nothing can be resent, so each frame takes a packet of repair: half as much again for a frame of two pieces. | Up to eight pieces, by the square root of the frame's size. | 23.7% to 18.5% |
| A hedge against the other direction's jam stopped the video altogether. | No hedge without slack. | within the noise |

Assuming 1.2% loss in place of 2% met the wire guard more often, but lost a point of audio on `calls/satellite`. A link under 700 kbit/s still takes
several seconds more to be believed. And the other party's link is counted as wholly lopsided, so with one of 40 ms each way little or nothing plays.
