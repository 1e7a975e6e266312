# Where no picture fits, pause it

**Problem.** At 100 kbit/s the camera made a third of the sound fail, for 7 kbit/s of picture. At 64 nearly all failed, and 37 to 58% even with no camera,
since probes, reports and headers took what sound needed. Nobody was told.

**Choice.** One state for each receiver says that its picture is paused, and why: `event.Shortage`. `send/thin.go` sets it for a link. `Endpoint.HoldPicture` sets it for
a relay or a processor, and has no caller yet. Either way the plan makes no frames, and both applications get `Paused`. The peer hears by record 11 of the sealed channel,
which `2af154d0` skips. That was tried with real processes, each way round. On a thin link, sound shares packets and then gets thinner, and reports and beats slow down.

It has two halves. **The pause is on.** It waits for 10 s of thinness, or 5 s on a path that never carried a picture.
**The wary start is off** (`--controller wary-start`). It measures a path before its first picture, if joining or greeting was slow.

## Figures

Sound lost in the worse direction, on a link that is thin both ways, with 75 kB of queue and a round trip of 120 ms to the relay. The simulator has 2 ms of jitter.

| Link, kbit/s | Call | Before | The pause | With the wary start |
|---|---|---|---|---|
| 100, in the lab, two runs | 40 s | 33 to 34% | 29%, 29% | 0.2%, 17% |
| 64, in the lab, two runs | 40 s | About 80% | 57%, 63% | 7.2%, 10% |
| 100, simulated | 40 s | 29 to 31% | 27% | 0 to 0.8% |
| 100, simulated | 180 s | | 5.9% | |
| 64, simulated | 40 s | 95% | 54% | 5.3 to 8.1% |
| 64, simulated | 180 s | | 12% | |
| 32, simulated | 180 s | Nothing played in 40 s | 34 to 41% | |

**Nearly all that is still lost is in the first seconds,** and next to nothing after them. A picture starts on a guess of 800 kbit/s, and puts 25 kB on the link before any news can come.
If both directions are thin, the news then waits behind the other party's 25 kB, and each sender goes on at the floor, deaf, until the queues are full.
So the aims, 3% at 100 and 5% at 64, depend on the start and not on the pause.

**Neither aim is met.** In the run that lost 17%, the wired party saw no sign of the other's thin link, and started on its guess. The lab's figures from before are an earlier study's, and the machine was busy for these.

| What the pause costs, call by call | Calls touched | Bad seconds | Blank calls | Sound lost | Picture, kbit/s | Sound's delay, ms |
|---|---|---|---|---|---|---|
| The gate's 1,000, never tuned on | 14 | +0.05 ± 0.03 | 34 to 36 | −0.02 | −0.2 | 0.0 |
| 500 over the recordings, partly tuned on | 16 | +0.15 ± 0.08 | 23 to 24 | −0.08 | −0.3 | −0.1 |

It also mends half of T3s. On an uplink of 130 kbit/s, sound now leaves a dead relay within 0.37 s in every draw, where it did in none of 12.

`compare`, on 150 calls after it had landed, gave +0.19 ± 0.19 points of bad seconds, with 7 blank calls for 5. With `--plain-encoder` it gave +0.05 ± 0.05.

## What was tried

The calls are over the recordings. The draws differ from row to row, so compare each only with today's sender, which is what the changes are against.

| Design | Commit | Calls touched | Bad seconds | Blank calls |
|---|---|---|---|---|
| Pause after 2 s. Doubt a network whose first round trips differ by 20 ms. End a trial at any queue. | `3e353388` | 55% of 400 | +2.06 ± 0.41 | 19 to 51 |
| Pause after 5 s. Doubt by the time that joining took. End a trial only if the rate has fallen too. | | 17% of 269 | +0.51 ± 0.23 | 9 to 18 |
| The same after 10 s, with a first trial twice as fast. This is `wary-start`. | | 14% of 500 | +0.19, on calls that it was tuned on | 4 more |

- **On a radio the plan does better frame by frame.** It is back within a round trip of a fade's end. A pause takes a train or two, half a second of full sound, a key frame, and perhaps a trial.
- **A paused picture takes away what measured the link.** Every rule that asked for proof before resuming kept some wide path paused for 20 s and more.
- **Any bucket passes trains,** and the lab's shaper has one. Resuming on trains alone lost 13 to 18% of the sound on such a link, where never pausing lost 2 to 8%. Hence the trial, which rises slowly enough to be stopped.
- **Pairs of greetings** (`b2b40e14`) show a plain link's rate within 50 ms, but pass in the lab's bucket. **Uneven round trips** show the simulator's thin link, but not the lab's, where the TLS handshake has ended by then.
  Only the time that joining took shows both.
- **The peer's jammed media** says that a link may be thin both ways. Believed of a path that had carried a picture, it stopped that for 7 s, in `TestADeepQueueOnTheWayBackStallsNoPicture`.
- **A frame far over its order keeps a link busy on purpose,** and a busy link reads a fifth thinner. So no pause begins while one is on its way, or a key frame of 1 MB never crossed 160 kbit/s.
- **Greetings alone fill 64 kbit/s,** since they repeat every 40 to 50 ms whatever the round trip. Holding them to 10 kbit/s took the loss there from 13% to 7%.

Our wrong guess was that the picture's frames did the harm throughout. In the first trace, all of a call's 28% was lost in its first 12 s.

## What keeps the wary start off

1. With 15 ms of jitter on a wide link, 22 pictures of 48 stood for over a second, where `TestHeavyJitterStopsNoPictureOnALinkWithRoom` allows 2. The doubted path reads thin, and is believed.
2. A busy machine or a far coordinator also makes joining slow. The tests with real processes and pages have not been run with it.
3. Blank calls rose by 4 in 500, mostly those that begin in a fade.

[The initial window](initial-window.md) has since replaced it, as this entry advised: delete `send/opening.go`, and give every call an initial window, as TCP has. Send the key frame at the floor, and little more until there is news of it or that is overdue.
It needs no hint, so it also serves pages, direct paths and links of 130 to 150 kbit/s, which the hints miss. It redraws every call, so land it with the next change that does.

## Still open

- **Pages** obey the order for sound: in Chromium it went down to 8 kbit/s. But a page has no mirror to time its joining by, and lost 60 to 74% of a 30 s call at 64 kbit/s, nearly all in its first 22 s.
- **A policer of 100 kbit/s** is never fitted. The sender goes on at 2 Mbit/s, and 35 to 49% of the sound is lost, as before.
- **A fall from 2 Mbit/s to 100 kbit/s both ways** fills the queues at once, and 15 s of it lose as much sound as before.
- **At 32 kbit/s,** setting up takes 5 s, and presence, probes and reports need 12 of the 32 whenever the router is worried.
- A relay's ceiling is never under 300 kbit/s, and an application's limit still gives up single frames, so neither pauses yet. Reports blame a pause on whatever they would have blamed the freeze on.

## Against the release

With the pause and its mend for slides, on 1,000 new calls over recorded links with 2 ms of jitter (seed 895798): 13.2% bad seconds against 13.1% at `2af154d0`, or +0.07 ± 0.04 points.
The worst 5% had 58.9 against 58.5, blank calls were 4.1% against 4.0, and the bitrate was the same.
