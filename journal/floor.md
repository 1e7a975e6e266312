# The floor's first second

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

What is still broken both ways is mostly the 135 kbit/s of the first five seconds, which come to about 124. Ordering 180 kbit/s to catch up made it worse.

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
