# Telling a satellite from a jam

**It cannot be done, so a long link is now [declared](#declared-not-measured).** What follows first is how we tried. That code is in `008c406`.

**Problem.** A short link behind somebody's full queue has a satellite's round trip, all on one side. If it is
[taken to be even](deadline.md), frames play late. We draw such jams on purpose (`sweep --jams`: up to 100 Mbit/s, barely
overfilled or slowly draining, some changing direction).

| Option | Jams that play late | `calls/satellite`, where 7% is allowed | 300 random satellites | Bad seconds of the jams |
|---|---|---|---|---|
| Never assume (`LongLinkNever`) | none | nothing plays | nothing plays | |
| Watch the idle link (`32f5c77`) | 443 of 2,000 | 3.8% | | |
| The receiver watches the call's own load (`ae7ea62`) | 3 of 12,000 | 5.2%; 8.6% in two of five lab runs | 18.0% | 57.3% |
| Sound the round trip (`47493cd`) | 0 of 10,000 | 3.4% | | 91.5% |
| **Sound each direction** (`1e0df54`) | **0 of 34,000** | **3.4%**, and in each of five lab runs | **14.8%** | 60.8% |

The 34,000 are the old 12,000 (`--seed 16180001`, `16190001`), 2,000 from `770001` and 20,000 fresh ones from `27100001`.
The satellites are `--satellites 300 --seed 770001`; we tuned on those from seed 1.

**Why watching failed.** A call's load is smooth, and is smoothed again by the other party's link. A queue at 100 Mbit/s hardly
notices it, so the test rested on small differences in loss. It could also begin only once the parties had met.

**Choice.** The party tests its own link against a coordinator's UDP mirror (`endpoint/sounding`). It starts with the first
reply, and is done before the handshakes are. It rests for a round, sends a train of large packets each way in each of six, and
rests for two, timing small packets throughout. A direction is clear if its trains come nearly whole, and its delay comes back to one floor.
A standing queue has three cases, and fails in each:

1. It has no room for a train. Then it cuts the train.
2. It has room, and drains less than a train in a round. Then it is longer after each.
3. It drains a train in a round. Then it drains in the rests too, and the floor falls.

This is exact for smooth cross traffic. Real traffic also wanders, so we measured what is left. The package's test sounds the
stillest queues twice each; with its count raised to 100,000, none passed. One that kept its trains missed the floor in at least 6 rounds, where 1 is
allowed. One that kept its floor lost at least 30% of its trains, where 14 or 20% is allowed.

**What it assumes.** A train must reach the queue at least as fast as the queue is served, and lengthen it by more than 0.25 ms.
So a jam on a link far over 100 Mbit/s, or behind a much slower hop, is caught only if it wanders or drops. No load that a phone can send would do better there.
It needs UDP to a coordinator: a satellite with UDP blocked now plays nothing unless the application declares it. Before, one with no loss at all had 26% bad seconds.

**What failed.**

- Judging the round trip. It is simpler, and needs no second clock. But the clear direction of a jammed link then never played.
- Trusting one clear direction at once. The jam can come over to it just as the parties meet, and frames played at 540 ms. It now counts only
  if it is seen clear while they are timing each other; a later move then shows as two legs that add up to too little.
- Trains of eight left no idle time at 500 kbit/s (30% bad seconds), and timing by the quickest train let a busy host shrink the margin.
- Two echoes on the floor for a round, with a margin of a quarter of a train at any rate, let a queue come within one round of passing.
- Sounding again whenever a recheck was slow, or every two seconds on a link that was plainly jammed one way, spoiled the call that was playing.

**Costs.** A coordinator that dies in the first two seconds delays a satellite by about four more. Jitter of 5 ms costs about three, where it cost one.
The clear direction of a jam starts a little later. On the other side, satellites that lose 8% now play (15% bad seconds; 100% before).

## Once it is believed

A satellite leaves a frame 20 to 70 ms of slack, and three habits of shorter links spent it. On 300 fresh calls
(`sweep --satellites 300 --seed 770001`) bad seconds went from 29.4% to 18.1%, and calls over the wire guard from 83 to 31.
About 11 of those points are the start, in calls of 30 s.

| Cause | Cure | 200 calls that we tuned on |
|---|---|---|
| Clock drift passed for neighbours, and dithering then held frames for up to 25 ms. | Dither only within the slack. | about 3 points |
| Nothing can be resent, so each frame takes a packet of repair: half as much again for a frame of two pieces. | Up to eight pieces, by the square root of the frame's size. | 23.7% to 18.5% |
| A hedge against the other direction's jam stopped the video altogether. | No hedge without slack. | within the noise |

Assuming 1.2% loss in place of 2% met the wire guard more often, but lost a point of audio on `calls/satellite`. Holding a far path to 75 to 90% of its rate
gained nothing. Half of what is left is the five round trips that a call takes to begin. And the other party's link is counted as wholly lopsided, so with one of 40 ms each way little or nothing plays.

## What an independent review then found

| Finding | Mend |
|---|---|
| A link was sounded as a satellite, and became a jam before the parties met: 8 of 48 calls played late. | A proof counts only once a recheck that left after the parties began to time each other has come back the same. None of the 48 does. It costs `calls/satellite` 0.3 points. |
| Reordering spread a fast jam's trains, so it was judged as a slow link: 28 of 60. | Where packets are reordered, a wait that is half of a train's time is left out. None of the 60 does. |
| Whoever saw one cookie could aim 8.5 Mbit/s of trains at its owner for a minute. | One address and port gets 600 packets, and then 10 a second. An Echo still has no MAC. |
| A satellite call with late feedback kept the 40 ms of queue that its failover had built: 19 of 30 were late. | Until a report speaks of the new path, a quarter of the link is left free. None of the 30 is. |
| One lost packet could send such a call to a relay too far to play anything. | A path over 345 ms is not taken while a shorter one may yet work. |

Our first mend also let a proof lapse after 5 s without a recheck. With every coordinator dead, the bound then loosened with drift until nothing played.

**What ended it:** a link with over 200 ms of real distance one way, and a short way back behind a standing queue, is taken to be even. An independent audit saw late frames in 14 of 60 such calls, the oldest 437 ms old against the 400 promised.

## Declared, not measured

That link gives every measurement the same answer as a satellite does. So the sounding is gone, and with it the coordinators' trains, which a spoofer could aim at a party.
The application names its long links, or the token says `long_link`. Each direction of one is then taken to last at least half of its least round trip, less 25 ms.
An undeclared link assumes nothing, and a call that can therefore show no frame to be in time says so, 1.5 s after dialling, with what to set.

| | Sounded (`008c406`) | Declared |
|---|---|---|
| `audit/open/lopsided-jam.yaml` | late frames | none |
| `sweep --jams 600 --seed 11001`, calls with a late frame | not run | 0 |
| `calls/satellite`, bad seconds | 3.8% over five seeds | 3.4% in each of five, and in the lab |
| `sweep --satellites 100 --seed 11` | 15.4% | 16.4% |
| The clear direction of a link that is jammed one way | plays | does not: it is the lopsided case |

The credit is at most 275 ms, about the longest geostationary hop, and at most what the parties' own round trip leaves room for. It is not used where the clocks are known well enough without it. (The 25 ms and the 275 were [later changed](bugs/margin-blanks-a-satellite-call.md).)

### What a declaration costs

At first a declaration gave the link's shape and not its length. That was measured, and a queue that had stood since before the call added to it. We drew 200 such calls:
a queue of 30 to 350 ms one way, kept by TCP or by constant traffic. `audit/open/declared-jam.yaml` is one.

| | Calls with a late frame: 100 links of 240 to 290 ms | 100 of 150 to 240 ms | 100 real satellites, bad seconds | `calls/satellite` |
|---|---|---|---|---|
| Sounded (`008c406`) | 0 | 0 | 15.4% | 3.8% |
| **Declared** | **6** | **40** | **16.4%** | **3.4%** |
| Declared, and believed only while packets rest on the least delay (`113bfc9`) | 3 | 33 | 26.5% | 16.2% |
| Only the 125 ms that a declaration proves | none, by construction | none | nothing would play | nothing would play |

We expected the third to catch TCP, whose queue only touches its low point. It caught half, and real satellites often failed it.

No rule can mend that: 170 ms each way with a queue of 200 in one gives every measurement the same answer as 270 each way. So **a declaration now gives the length too**, as the least delay of either direction,
and the measurement can only lower the credit. Left out, it is 238 ms, which light needs to reach any geostationary satellite and return. The runners state a declared link's least delay, as its installer could.

| | Shape only (`e2ffe78`) | With the length |
|---|---|---|
| 400 fresh calls like the above, with a late frame | 50 | **0** |
| Their bad seconds | 79% | 85% |
| `sweep --satellites 200 --seed 11`, bad seconds | 18.18% | 18.18% |

The default gives up as much as 37 ms of slack, so a satellite with a round trip of over about 580 ms needs its true figure. The call says so.

**A late bug.** A declaration counts once three round trips agree, and with no relay only the mirror gives any, once in 20 s. Such a call was blank for 24 s. A link that looks long now asks the mirror eight times running.
