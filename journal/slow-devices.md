# A slow device gives up pictures before sound

**Problem.** On one core a page's sound was 270 to 370 ms late, and on half a core it was lost. The page still took 2.5 Mbit/s of picture, and so did a hidden one.
Sound's codecs wait for the processor behind the picture's (the slowest 1% took 40 to 130 ms to decode), and its buffer follows the longest wait of the last ten seconds.

**Method.** `scripts/quality clean -warm 20s -for 44s`, six calls at a time on their own cores. A range is of three calls. "Up" is what the slow party sends.
Machine A was quiet. On machine B the host kept taking the cores, for 35 to 270 s of each run's 1,900, and even plain Chromium's sound was 180 to 290 ms late. **So B's figures are pessimistic, and are not to be set beside A's.**

## The design

A page cannot read its CPU's load. It can time what matters: how long sound's encoder, sound's decoder and a timer wait. `strain.js` keeps the longest wait of each 250 ms, and takes a step when half of the last eight are too long.

| Step | Sends | Asks for, in all | Bears |
|---|---|---|--:|
| 0 | All | All | 30 ms |
| 1 | 360 lines, and no AV1 | 800 kbit/s | 40 |
| 2 | 240 lines, 15 a second, and cheaper Opus | 250 | 75 |
| 3 | The same | None | 75 |
| 4 | None, by `HoldPicture` | None | |

A step back is tried after 10 to 30 s of calm, and each failure doubles that. Pictures are asked for by wants, and not by `setLimits`, which would slow files too.
A hidden page asks for 250 kbit/s and not for none, so that an application which copies its canvas goes on working, and a picture is there on return.

| Up; down | Machine | Sound, ms | PESQ | Pictures a second | Cores |
|---|---|---|---|---|--:|
| One core, before | A | 310 to 370; 270 to 360 | 4.3 to 4.4; 3.8 to 4.4 | 20 to 29; 19 to 30 | 0.92 to 1.00 |
| The first ladder | A | 270 to 290; 180 to 270 | 3.7 to 4.4; 3.5 to 4.1 | 24 to 29; 30 | 0.83 to 0.95 |
| With longer rests, as now | B | 250 to 290; 220 to 290 | 3.8 to 3.9; 2.9 to 4.2 | 16 to 21; 30 | 0.82 to 0.86 |
| Plain Chromium | B | 190 to 260; 180 to 290 | 3.8 to 4.4; 2.6 to 4.4 | 28 to 30 | 0.73 to 0.78 |
| Four parties on two cores, before | A | 260 to 330; 250 to 290 | 4.0 to 4.1; 3.9 to 4.2 | 28 to 30 | 1.53 to 1.57 |
| After, when it took no step | A | 190 to 260; 190 to 230 | 4.1 to 4.3; 4.2 to 4.4 | 30 | 1.40 to 1.48 |
| Half a core, before | A | 440 to 450; 420 to 1,200 | 1.1; 1.1 to 1.6 | 10; 0 | 0.53 |
| The first ladder | A | 300 to 320; 340 to 370 | **3.9 to 4.4**; 1.6 to 1.9 | Mostly none | 0.47 |
| As now | B | 340 to 360; 380 to 400 | 3.1 to 3.9; 1.2 to 1.3 | Mostly none | 0.51 |

These include the [microphone's reader and the video element](page-on-a-good-link.md), which are all of the gain with four parties.

## What is not met

- **On one core the ladder's gain is small, and its tries cost PESQ.** Sound falls back to its time by cutting periods, which PESQ punishes, and the first ladder tried a step back every 10 s. The rests are now longer, which was not measured on a quiet machine.
  A picture that is slow to encode also holds sound back at the far end, since sound keeps in step with it. The ladder does not yet count that wait.
- **On half a core the party is heard, but hears badly.** With no picture at all the browser still takes 0.47 of its 0.5: the Worker 0.12, the camera and the benchmark's reader of it 0.08, Opus 0.07, WebRTC and sockets 0.08.
  Frames reach the worklet within their deadline, so our guess is that the sound card's threads, which are inside the quota, miss their turns. That was not tested. To try: stop the camera at step 4, and a larger `latencyHint`.
- **A party that takes no picture does not count those seconds as bad,** since to the ledger it did not want one. The sender's pause is counted. Wants need a reason.
- A step is taken whoever uses the CPU, so on a machine that is busy with other work it costs sharpness and may gain nothing. The page's tests share their machine, and so set `keepPicture`.

## The Worker's CPU

| On a clean link, at 720 lines of H.264 (A) | Worker | Browser |
|---|--:|--:|
| Before | 0.45 to 0.48 | 1.49 to 1.56 |
| A video element for the canvas, and the rest | 0.33 to 0.34 | 1.37 to 1.40 |

On B ours took 1.46 beside plain Chromium's 0.80, which is 1.8 times. The codecs are 0.53 of ours.
With no GPU, `drawImage` takes 8 ms whatever the colour space, `createImageBitmap` 9, and `copyTo` with `putImageData` 5, which would be a read back on a phone. So the canvas was left, and the element added.

What remains of the Worker is flat: the module 0.16, with no function over 0.004; writing envelopes 0.04; `postMessage` 0.02; calls to codecs 0.03; timers and clocks 0.015. Only fewer polls or a cheaper endpoint will cut it.

## Wrong guesses

- An encoder that fell behind in AV1 both left AV1 and went to 360 lines for a minute. AV1 came back after 15 s, so every clean call had one direction at 35.5 dB. It now only leaves AV1: 39.8 to 40.0 dB and 675 lines in two calls on B, and 37.3 to 38.0 in the noisiest.
- A step back first needed waits under 20 ms. A busy machine never had them, and stayed without a picture though it could have borne one. The bound is now a share of what the step above bears.
