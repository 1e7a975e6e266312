# Winning back the bad seconds, and beliefs that can be refuted

**The problem.** Between `a965b38` and `833328a`, bad seconds on recorded links rose from 12.4% to 14.9%. An independent review traced that to two rules for
shapers, which took a radio's dip for one. It also found that each belief which lowers the rate could confirm itself: an idle 12 Mbit/s link had 29% bad seconds because its route grew longer.

All figures are simulated unless they say otherwise. "Before" is `833328a`. Seeds from 880001 were not tuned on, but for one later change to the first proof.
The single bugs have their own entries: [R15d](bugs/direct-paths-share-an-uplink.md), [J6](bugs/call-stays-on-a-thin-direct-path.md), [T3h](bugs/thin-call-leaves-a-cut-path-late.md),
[J4](bugs/late-from-the-start.md), [F2b](bugs/freezes-behind-a-shaper.md), [F2g](bugs/loss-taken-for-a-policer.md) and [F5](bugs/floor-under-loss-both-ways.md). The gate has [its own](paired-gate.md).

## The regression

The review's patch deletes the rule of the relapse, lets a proof be refuted, takes it from a network that carries no media, and risks 120 ms of queue beyond it.
On 500 calls over the recordings (seed 550101) bad seconds fell from 15.4% to 13.2%, by 2.14 ± 0.28, and the worst 5% from 66 to 59.
Behind the kernel's shapers `scripts/agree` passed, 0.8 points and 2.4% of bitrate apart. `audit/open/thin-shaper.yaml` had 4.65% in all three lab runs, before and after, with a median delay up to 60 ms longer after.

## What each later change gains

Each row's scenario is touched by little else than that row's change.

| The wrong belief | The mend | Before | After |
|---|---|---|---|
| A longer route is other people's queue | A delay that stays within 2 ms while we yield becomes the floor | 28.9% bad | 0 |
| A relay's uplink is as thin as the direct path | The first train set the level only if the relay's clock happened to read positive. A thin direct path is now also scouted at once. | 5.2% | 0 |
| The party with the longer link should keep its nearer relay, however long the other's way grows | Its preference counts for at most 30 ms | 3.7% | 1.3 |
| Any thin link may hide a bucket of 48 kB | With late news the bucket is measured, and a small one is tried with a burst | `drop-late-news`: 31.6% | 10.2, or 14.9 behind the kernel's bucket |
| A silent UDP lane is an outage for 4 s | For 1 s, if it carried media | 4.5 s of silence | 1.7 |

| Streams of 100 that are sharp again after 400 kbit/s widens to 3,000 | No bucket | 1.6 kB | 32 kB |
|---|---|---|---|
| In 2 s, with prompt feedback: before, after | 100, 100 | 67, 82 | 75, 94 |
| In 5 s, with late feedback | 2, 96 | 0, 71 | 0, 0 |

**These mends gain nothing on ordinary calls.** All together they moved the 500 calls by −0.11 ± 0.18 points, and the gate's 1,000 by −0.08 ± 0.16.
The trials cost a steady link with late feedback behind the kernel's bucket: 15% bad seconds for 12, and under 12% loss 45 for 40.

## Measuring a bucket

A large bucket saves up all idle time. So a packet that waits, though the leg has had 3 kB to spare, bounds the bucket by what was spent since.
To be wrong is a stall of 4 s, since a sharp picture then goes blind into a thin link. Every early form was wrong in 2 to 50% of streams:

| What was wrong | Why |
|---|---|
| Idle time was counted while a queue still stood | The sender was idle, and the link was not. |
| Bytes were counted as they left, a report at a time | A report's span hides a bucket of 1.6 kB. |
| Waits of 7 ms were believed | After a long queue the floor is that far out. The shortest recent wait is now taken off. |
| Idle legs learned too | Their probes wait behind media that they know nothing of. |
| The proven rate followed every short wait, both ways | It crept 15% too high, so that time to spare was imagined. |

About one stream in 100 still stops so, as did about as many before.

## Which rules earn their keep

28 rules and changes were put behind switches, and 2,594 calls over recordings were each run with a random half off and then with the other half.
A second trial of 986 pairs had ten switches. The figures are the points that turning each off adds, ± 0.10 in each trial. The shares are from `scripts/fires`, on 120 such calls.

| Rule | Runs in | Turned off | Outcome |
|---|---|---|---|
| Allowing for a path's own swing of delay | | +0.56 | Kept. It is the only one that plainly gains. |
| A relay is suspect after any stall | | −0.25, −0.45 | Narrowed to late feedback. A fleet test needs it after a flight. |
| The picture takes 45% of the uplink beside its detours | 16% | −0.24, −0.23 | Kept: without it 32 of 140 pictures stop when only the way back falls, for 4. |
| Resuming | 38% | −0.09, −0.30 | Kept for its tests. |
| The brake on a stalled picture over TLS | | 0.00, −0.06 | Deleted. No test needs it. |
| Trains that fit a small shaper are hidden | | +0.06 | Kept: without it 12 of 350 streams behind such shapers stop, for 4. |
| The brake on overdue news; two frames a second when deaf; heavy repair after a collapse | 56; 12; 39% | Within chance | Kept for the floor's tests. |
| The cap over TLS, crowded receivers, a second copy of sound on a shaken path, shunning, the blind share, the drain, and two more | | Within chance, up to +0.15 | Kept, and not tried against the tests. |
| Ten of this entry's changes | | Within chance | The first train's had −0.26 and then +0.03. |

So `leg`, `plan`, `send` and `stream` did not end with fewer rules or constants. One brake and one constant of scouting went, and the bucket and its trial came.

**The next belief to mend is that news is late.** It holds at some time in 59% of calls, though 3% have late feedback, and the unseen fall then fires in 42%. The mean age of news counts our own queue,
and each of the reports that come together after a stall. With the queue taken off and the mean taken over time, 800 calls had 12.43%, against 12.61% with the review's patch alone, which is within chance. That was not tried on links whose feedback really is late, so it is not in.

## What failed

| Attempt | Result |
|---|---|
| Narrow the low future as news ages past 0.7 s | Fewer thin spells under 12% loss, but 49 of 168 streams stopped at a fall, for 26. |
| Hold the picture at the floor until news covers a call's first 0.7 s | It mended plain queues only, and doubled a wide link's bad seconds at the start. |
| Refute a policer once 1.3 times its rate has passed since it was met | It halved the false ones, and stopped 6 of 112 streams behind real ones for up to 9 s. |
| Send under the proven rate until the bucket is known; or size an unknown bucket with a burst | No quicker, and more stops. |
| Give a relay the proof of every direct path that a call leaves | 21% bad seconds where only the direct way had fallen, for 8. |
| Count a relay as better only while the path in use makes packets wait | 22 of 280 streams stopped behind a large bucket, for 8. |
| TLS after 1 s on every lane | Idle lanes are probed only every 2 s, so refused calls sent 14% more Hellos. |

**Still not refutable soon.** A policer that is lifted takes about 25 s to outgrow, and with late feedback its ration stays. So does a proof behind a bucket of over 5 kB with late feedback.
Each would need a burst as large as the bucket, which is a stall if the belief was right.
