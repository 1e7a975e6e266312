# Cliffs, with the jitter of real processes

**The problem.** On the brief's own fall, from 3,000 to 400 kbit/s with 12% loss, real calls did several times worse than simulated ones. An independent study of the stalls found why.
The simulator had no jitter. A mean of 1 or 2 ms raises a steady leg's `Spread` from 0.02 to 0.1 or 0.2, and every rule for cliffs asked for less than that, to leave radios alone.
The study wrote the nine changes below. One was altered before it was taken.

**Jitter** is `sim.Options.Jitter`, or `sweep --jitter`: a delay with a long tail on each party's own links, which keeps packets in order. It is no part of a scenario, so comparisons with older builds stay paired.

## Each change

The gains are the study's, for each change alone. The costs are of adding each in this order, on calls over recorded links with seed 771203 and no jitter: 1,000 calls for the first, and 250 for the rest.

| Change | Gain | Bad seconds, points | kbit/s |
|---|---|---|---|
| Up to three small frames when the peer's next packet is later than it is 97% of the time (`send/flinch.go`) | Broken calls of 200, with no jitter: 87 to 10 | −0.08 ± 0.10 | −10 |
| A deep fall that has lasted 0.15 s is believed whole | With 2 ms: 129 to 93 | −0.08 ± 0.15 | −1 |
| Jitter survives a move, and the floor of delay stops following the rate down | Stops at a failover with 15 ms: 21 to 3 | +0.27 ± 0.22 | 0 |
| No belief skips more than two frames while the news shows no queue | The same: 21 to 3 | −0.18 ± 0.22 | 0 |
| A radio begins at a spread of 0.3 | Stops when feedback turns late: 133 to 13 | +0.13 ± 0.13 | +1 |
| A relay beside a direct path adds nothing to their common queue | Stops on a direct path: 232 to 150 | 0.00 ± 0.07 | 0 |
| No flight from a relay while the path is thin, lossy and late | Stops with late feedback: 7 to 1 | +0.01 ± 0.01 | 0 |
| Sound that cannot play is held, and sound that cannot be resent is copied | Broken calls, with no jitter: 87 to 64 | −0.06 ± 0.17 | −2 |
| On a thin leg, a train shows no more than its bytes over the jitter | With 2 ms: 129 to 111 | +0.03 ± 0.13, with other fixes to the endpoint | −1 |

**The last was altered.** As written it applied to any leg that was believed thin. Under heavy jitter that belief is the bug, and the rule kept it from being corrected: with the first four changes,
a failover at 15 ms stopped 3 streams of 300 without it, and 39 with it. It now needs a wait of 0.25 s within the last 30 s, which jitter does not cause. That gives 3 again, and keeps the gain at a cliff.
A wait of 0.15 s gave 26. A memory of 3 or 8 s lost half of the gain.

## Together

Each row has 200 calls, or 400 streams, on seeds from 8830001 that nothing was tuned on. They were played by the study's bench, which gives the simulator the audit's links and encoder.
A stream stops if it stands for over 1 s. A call is broken if a stream stops, loses over 5% of its sound, or has under 135 kbit/s for 5 s.

| | Broken, before | After | Stops, before | After |
|---|--:|--:|--:|--:|
| The fall, relayed, with no jitter | 79 | 3 | 29 | 1 |
| With 2 ms | 128 | 6 | 69 | 2 |
| Direct, with 2 ms | 200 | **73** | 231 | 29 |
| Feedback turns late at the fall, with 2 ms | 200 | **176** | 389 | 50 |
| A failover on a wide link, with 15 ms | 122 | **110** | 35 | 4 |

## The cost

On 1,000 calls over recorded links, bad seconds moved by +0.03 ± 0.11 points, and the picture lost 10 kbit/s of 1,142. The worst 5% went from 55.5 to 56.6%.
**Calls with 3 s of no picture rose from 3.3 to 3.8%.** The 17 calls that differed most were drawn three more times, and 11 of those were blank before and 16 after. So some of that is chance, and probably not all. Which change does it is not known.

With 2 ms of jitter a sharp picture loses 5 to 8%, to false alarms of the brake. A bar at 99% gives back 2% of the picture, and 10 calls break for 6, so it was not taken.
Our own population lost 29 kbit/s, and `scripts/gate` allows 15. So its pin was replaced by hand.

## Late feedback, and the drain

**Only the first change below was kept at first.** [Two more came back](#the-second-attempt). With the first, 7 long stops of 120 became at most 4 in its test. The others gained much in the simulator, and were undone:
with real processes and feedback already late, an independent test of the sender saw 7 calls of 8 stop for 3 to 5 s, against 0 of 5 before and 1 of 3 at their parent (SE2). Three simulated tests failed too.
A sender that keeps under the link builds no queue, so it [went back to the old rate](bugs/a-fall-was-forgotten.md). The code is in `c3a31bb6`.

Traces of the longest stops with late feedback had four causes. Jitter made a wide wired leg pass for a radio, whose falls are ignored. A peer that braked at once left no queue to show the fall.
The sender assumed 30% loss for seconds, where there was 12. And afterwards its estimate of that 12 kept dipping under the 10 at which repair is sent ahead.

Each gain is from leaving that one change out of a build with all the candidates, which broke 66 calls of 200 and stopped 12 streams of 400 when feedback turned late at the fall. The seeds are from 6620001, with 2 ms of jitter.

| Change | Without it: broken; stops |
|---|---|
| A radio must also have held a packet for 70 ms | 75; 27 |
| The peer's pieces measure the loss and the rate (`leg/tally.go`) | 114; 14 |
| A sign from the far end is 40 ms older | 54; 18 |
| Repair goes ahead from 6% loss | 110; 14 |
| Fewer reports into a backlog | 67; 12. On a direct path with prompt feedback, 68 for 53, and 23 for 13 |

All six together, on seeds from 7450001 that nothing was tuned on, against `c28e5136`:

| With 2 ms of jitter | Broken of 200, before | After | Stops of 400, before | After |
|---|--:|--:|--:|--:|
| Relayed | 11 | 9 | 4 | 3 |
| Direct | 85 | **67** | 29 | 17 |
| Only the downlink falls | 65 | **48** | 39 | 26 |
| Feedback is always late | 180 | **99** | 62 | 7 |
| Feedback turns late at the fall | 170 | **95** | 51 | 24 |

### What failed

| Idea | Result |
|---|---|
| Absorb twice the jitter before any gap moves the rate | At 15 ms, 60 broken calls in 100 became 47. But a direct cliff went from 33 to 70: a calmer estimate sends more into the fall |
| After a full queue, no gap raises the rate past 1.7 times what it delivered, and the level drops at once | A direct cliff broke 15 to 20 calls in 100. With the rest it cost +0.69 ± 0.12 points, against +0.13 without, since radios recover late. Only at a first fall in 15 s: 21 to 30 calls, +0.26 points, and worse at 15 ms |
| The level alone drops at once | 66 broken for 84 when feedback turns late. But behind a large bucket 37 calls of 300 stopped, for 9 |
| Let the peer's trains raise the fallen rate too | With no jitter, 44 streams of 48 stopped. They now only lower it |
| Count it as a fall when the peer's picture shrinks and then pauses | 12 stops for 17. But an independent test of the sender showed that a still scene at the far end then froze our picture for 0.8 s (SE1), so it was taken out |
| Flinch whenever the peer does | When only the downlink falls, 20 broken of 150 for 29. It costs 8% of a sharp picture |
| A path that is chosen on its sibling's forecast starts from that, and needs a fresh train to seem wider | 53 for 57: chance |
| Believe less of a rise; begin a new episode after a false alarm; keep the doubt until news passes the fall | Chance |
| Over TCP, resend an overtaken packet at once; give it 330 kbit/s; lean longer on overdue frames | Every call still thin, at 97 to 110 kbit/s for 111, and the first two lost more sound |

## The second attempt

With [SE2 mended](bugs/a-fall-was-forgotten.md), the tally and repair from 6% loss came back. Each row below adds one change to that mend alone, on 100 calls with 1 ms of jitter and the lab's bucket and news. These are tuning seeds.

| Added | Feedback always late: broken; streams that stop | Turns late at the fall | Kept |
|---|---|---|---|
| Nothing | 79; 4 | 75; 15 | |
| The tally's loss | 43; 3 | 58; 15 | Yes |
| The tally's rate | 75; 2 | 70; 6 | Yes |
| Repair from 6% loss | 61; 5 | 54; 16 | Yes |
| The fall is believed until news is 1 s past it, for 0.6 | 90; 6 | 90; 15 | Yes. Alone it prolongs a guess of 30% loss. With the rest, leaving it out gave 27 and 51 broken, for 25 and 40 |
| A sign from the far end is 40 ms older | 74; 2 | 73; 9 | No. With the rest it lost more sound: 25 broken, for 15 |
| Fewer reports into a backlog | 80; 5 | 75; 17 | No: see below |

Those that were kept, on seeds from 9170001 that nothing was tuned on, with 2 ms of jitter:

| | Broken of 200, before | After | Stops of 400, before | After |
|---|--:|--:|--:|--:|
| Feedback is always late | 180 | **46** | 23 | 2 |
| That, with the lab's bucket and news | 181 | **58** | 28 | 4 |
| Feedback turns late at the fall | 164 | **71** | 34 | 20 |

**Real processes confirm the thicker picture, and not the fewer stops.** The changes were played together, on a busy machine, and not one by one. The first 14 new calls had earlier forms of the mend.

| Relayed calls | With a stop or under 135 kbit/s, before | After | With a stop, before | After |
|---|---|---|---|---|
| Feedback is always late | 4 of 13 | 3 of 16 | 0 | 1 |
| It turns late at the fall | 8 of 10 | 4 of 14 | 1 | 2 |

A usual stream's worst 5 s rose from about 143 to 157 kbit/s. The three new stops lasted 3.6 to 5.9 s. In each the sender was at its old rate within a second of the fall, so none was SE2: it had not taken the fall for one.

**The cost.** Bad seconds moved by −0.01 ± 0.08 points on 240 calls over recorded links (seed 518377), and from 19.7 to 20.8% on the few of them with late feedback. `scripts/gate` gave −0.07 ± 0.18 against its pin.

### What failed this time

The figures are of 100 calls on tuning seeds.

| Idea | Result |
|---|---|
| Brake for overdue news on any leg that has no dips, whatever its spread | 16 broken for 37 when feedback turns late. But 2 real calls of 6 stopped, for none without it. A peer that brakes sooner likely hides more falls |
| Fewer reports into a backlog | Direct: 32 broken for 37, and 11 stops for 16. Downlink only: 24 for 29, and 10 for 18. That is too little for a few real calls to show, so it was left out |
| Expect no swing back toward the level after a fall both ways | Direct: no stop toward the wide end, for 3, and as many broken. Left out likewise |
| Hold the rest of a sharp frame at the first sign | Nothing. A frame leaves at once, so there is no rest to hold |
| On a thin direct path, take no gap within the jitter for a pause | Our own queue passes for other people's there: in one trace the transit crept from 0.11 to 0.24 s. This saved 2 frames of sound a stream, and no call |
| Never try a relay beside a direct path | 28 broken for 33, and 22 with the last idea too. So the relay is a small part of the direct cliff |

## What is left

With prompt feedback, on seeds from 9170001, 7 relayed calls of 200 break, 69 direct ones, and 66 when only the downlink falls. Over TCP all of 60 do.

- **On a direct path, and when only the downlink falls,** most broken calls had over 35 kB in the link before any sign could be told from jitter. Only a smaller picture or more false alarms would lower that. The mean peak is 27 kB relayed, 31 direct, and 35 when only the downlink falls; 1 s of the fallen link is 50.
- **With late feedback** a peer's quick brake still hides a fall, and nothing corrects a backlog that was guessed too short. So a few pictures stand for 2 to 6 s. So they do if a false alarm came within 15 s, since a second fall is taken for a radio's dip.
- **Later in such a call,** 2 pictures of 60 stopped for 1.4 and 3.1 s, 8 to 11 s after the fall. Both calls had moved between relays. They are untraced.
- **At 15 ms** a link of 3,000 kbit/s carries about 300. The jitter is measured only from trains that look steady, and so reads 1 or 2 ms.
- **Over TCP** nothing was gained at a cliff. In one trace, 6 to 9 s after it, the uplink was offered 357 of its 400 kbit/s for 137 of video: 20 went on acknowledgements, 70 on small packets, and 267 on those with video and their resends. So a higher rate cannot reach the floor. Fewer bytes beside the video might.
- **Large key frames over TCP.** One real call stayed blurred for 11 s after a dip. The simulator did not show that. With the exception in `dropLate`, 5 of 48 streams were 10 to 25% thinner for 9 s, and none without it. It stays, since such a picture would otherwise never start (DE4).
- **Calls with 3 s of no picture** (K83). Of 42 in 1,000 over recorded links, 14 began while a TCP transfer shared the link. Nine of those were traced, and its queue stood at 0.2 to 0.9 s. Another 13 began in a call's first 5 s. Those and the rest are untraced.
