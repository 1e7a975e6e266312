# The floor's first second

*This describes the first sender (`008c406`). Its design was replaced: see [one-objective](one-objective.md).*

**Problem.** `link/severe` falls from 3,000 to 500 kbit/s with 30% loss, and may freeze for at most 1 s. That held one way, on the seeds that we had tried.
It failed in every call when both directions fell, in 3 of 5 with a browser's encoder, and, over 600 seeds, in 1% of the plain case.

Fresh seeds, with the cliff at a random moment, at `32f5c77` and `02ea6fb`:

| | Calls | A gap over 1 s | Any part of the floor broken |
|---|---|---|---|
| One way | 600 | 2, then 0 | 6, then 1 |
| Both ways | 150 | 150, then 8 | 150, then **70** |
| An encoder with key frames only, 0 to 250 ms slow | 150 | 104, then 3 | not judged |
| Chromium's encoder, in the lab, at about `ae2cb01` | 5, then 6 | 3, then 0 (582 to 957 ms) | 3, then 0 |

**Both ways.** The feedback that would tell of the cliff waits behind the other party's media, so each side sent at full rate for 400 ms. But each can see the
other's audio slow down within 60 ms. It now sends one small frame in four until feedback speaks of that moment (`plan/cliff.go`). We had thought that
[only sending less on every good link](two-way.md) could avoid the gap.

| Hold back | Gaps over 1 s, of 150 | Cost elsewhere |
|---|---|---|
| At any jam after 3 s of calm | 20 | 0.3 points on random calls |
| Only once some audio has *arrived* late | 132: that audio is behind a whole frame | |
| **Only from over 1,200 kbit/s, while packets still trickle in**, and lean on a safe frame while feedback is stuck | 5 | 0.1 points on single faults |

What that left broken both ways was mostly the 135 kbit/s of the first five seconds, which came to about 124. Ordering 180 kbit/s to catch up made it worse.

**A slow encoder** made one key frame for every order given while it lagged, and its frames at the old rate were all sent and repaired. Now one is ordered at
a time, a frame is not sent if nobody can decode it or if it is too late and larger than a key frame, and a chain is given up as soon as any other.
Dropping every frame that was four times its order and slow to send cost 3 points on recorded links.

**One way**, three rare faults, each found by reading a broken run:

- One mix in 256 adds nothing to the others. The sender counted it all the same, and every later frame waited. It now resends a symbol if enough has
  arrived and the receiver still lacks the frame. That took 9 broken calls of 1,200 to 3.
- A packet was held back for four times its service in a shallow queue, which a momentary stall put at seconds. The limit is now 50 ms.
- Repair fell behind while the estimate of loss was still rising. After 600 ms with no usable frame, one in three now starts again from a safe one:
  gaps over 750 ms went from 21 to 4 of 1,500. Both ways it halves the long gaps, but misses the 135 kbit/s more often (65 of 150 against 53).

**A wrong guess.** We expected a quicker estimate of loss to cure the last of these. Shortening its memory when the rate falls changed nothing.

## Second attempt: both ways, outright

    harborline sweep --cliffs 4000 --seed 700001

At `ae7ea62`, 147 of the first 400 of those calls broke the floor. Now none of the 4,000 does, and their bad seconds are 6.6% where they were 11.9%.
The seeds are fresh. On 1,500 other two-way calls, the longest gap was 410 ms at the median and 874 at worst. The thinnest five seconds had 177 kbit/s
at the median and 136 at worst, so **the slack there is thin**. No call lost over 3.5% of its audio. A slow encoder had no gap over 830 ms in 200 calls.

**Where the 500 kbit/s went**, with loss estimated rightly and the old rules for repair: video and its headers 193, mixes 186, resends 7, audio and its copies 71,
reports and signs of life 23. That played 159. Making up for 30% of loss needs only 83, so most mixes were wasted. Each protected one old frame just before
its deadline, and was useless if that frame had arrived. We now play 200.

**Where the first second went.** The other direction shows the cliff after 70 to 100 ms, and each frame sent until then adds 170 ms of queue. Our own feedback
comes after 300 to 600 ms. What followed was our own doing: loss was put at 0 to 20% for another second, the mean rate at twice the truth, and new frames
leant on old ones that lacked whole packets.

Each row is on 100 to 700 tuning calls, and includes those above it. The gap is at the 98th percentile, and the thinnest five seconds at the median.

| Step | Gap, ms | kbit/s |
|---|---|---|
| Before | 1,263 | 135 |
| Loss by Bayes's rule (`forecast/chance.go`), alone | 1,190 | **122**: the plan set more aside for repair, and wasted it |
| A mix reaches as far as does most good (`repair/reach.go`), and goes before the news | 1,475 | 146 |
| A loss that left a hole in the queue is no overflow (`turns.go`); a steady link's fall is believed (`fall.go`); repair holds back at the cliff too | 1,396 | 151 |
| Rules of its own for severe loss (`plan/severe.go`), searched; smaller pieces; a run of losses is no stall | 1,021 | 178 |
| Frames sent at the cliff lean on a safe one; a restart is protected at once, and earlier frames are given up (`send/restart.go`) | 776 | 180 |
| A smaller frame at the first hint of the cliff | 658 | 177, over 30 s |

These replace the restart of one frame in three, and the rule for stuck feedback, of the first attempt.

**What failed.**

- Assuming 25% of loss as soon as a cliff is feared: the repair went behind the queue, and half the calls broke the floor.
- Giving up on a chain by its expected deficit: no gain, except for the large pieces from before the cliff.
- A reserve of two frames at all times takes 130 ms off the gap, and misses the delay guard.
- Holding back at any silence froze `calls/drain`, and made mush of `relay-faults-stale`. The hold now ends with the jam, and needs slack or a trickle of packets.
- Believing a fall on any link that did not roam doubled the mush on `nyc-walk`. The link must be quiet as well.
- Chance sometimes passed for a policer on this link, and the limit then broke the floor. None is now looked for under 600 kbit/s.
- Earlier repair under *moderate* loss gained 0.3 to 0.5 points on the tuning calls, and nothing on fresh ones.

**What is left.** The cliff itself costs about 20 frames of audio. If the spell lasts only 11 s, that takes about one call in a hundred under 95%.

**Found on the way.** Packets sent on a path just before its forecast began afresh were never ruled lost, and froze a failover for 700 ms.
A relay that woke from a pause answered old probes late and new ones promptly, which read as the home having slowed, and drew the call back.

## Through a relay

**Still broken.** `sweep --cliffs` draws only direct calls, which we did not notice until an independent review ran `link/severe`'s trace through a relay, at `b1f6c43`.

| Calls of 200 that break the floor | `ae7ea62` | now |
|---|---|---|
| Both ways, direct | 85 | 1 |
| Both ways, relayed | 200 | 48 |
| One way, relayed | 42 | 2 |

In the one two-way call that we read, runs of lost packets put the path in doubt. Presence then took 20 kbit/s where a direct call's takes 2, the coordinators were
asked, and the call tried and took another relay. The floor has no such slack. Patience that grows with the loss would be the first thing to try.

**How far these figures reach.** The constants in `plan/severe.go`, `plan/cliff.go`, `send/restart.go` and `forecast/fall.go` were chosen on one link, which falls
from 3,000 to 500 kbit/s with 30% loss, and `--cliffs` draws that same link. Its seeds are fresh, but its rates and loss are not, so its figures say little of other cliffs.
Severe loss is also a special case: a switch at 18% loss, read in about a dozen places. A plan that changes smoothly with loss would be simpler, and should replace it.
