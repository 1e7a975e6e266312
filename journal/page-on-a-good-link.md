# A page on a good link: hold 720 lines, and cut the delay only where the path is steady

**Problem.** On a clean link of 4 Mbit/s a page sent about 400 lines of H.264 at 37 dB, where plain Chromium sends 720 at 40.7, and its sound was 75 ms later.
A trial of six changes had halved the picture's delay, but had made 4G worse, and nobody knew why.

**Method.** `scripts/quality` with `-query codec=h264`, 24 s scored, six calls at a time on five cores each of a quiet machine. A range is of three calls, each the mean of both ways.
4G is one recorded drive. The rows marked † are from a second, slower machine, which took 16 to 22 ms to encode and not 12, and **the baseline was not played again there.**

## The benchmark had lost AV1

The film's frame number was flat shapes that flip, which is just what [AV1 gets wrong](bugs/screen-shows-wrong-digits.md). The page was right, so the film changed: its number has grain now, and a column says how much was AV1.
With AV1 a clean call has 38.1 to 38.4 dB, 540 lines and 1.8 cores. That is what one browser at 360 lines would give, in all three calls. We take it for strain, which lasts a minute. It is open.

## H.264

The sender pays for a large frame with one very low order, and one such order sent the picture back to 360 lines. Waiting for 200 ms of them held 720 lines, but the call then sent *less*, and 12% loss got worse.
The records showed why. Here are orders and frames, in hundreds of kbit/s: `25/31 1/15 1/10 25/8 25/6 25/5 … 25/16 25/26 25/39 25/71 25/32 1/12`.
The encoder does not obey the low order, but makes poor frames for half a second after it. [The correction by yield](browser.md) doubles its bitrate meanwhile, so it overshoots, and that brings the next low order.

| Clean | Lines | PSNR | Picture, ms | kbit/s |
|---|--:|--:|--:|--:|
| Before | 380 to 429 | 36.7 to 37.3 | 147 to 209 | 2,620 to 2,750 |
| Wait 200 ms before shrinking | 720 | 38.9 to 39.2 | 186 to 212 | 2,100 to 2,350 |
| That, and no correction at 720 lines † | 580, 697, 720 | 37.8 to 39.2 | 184 to 223 | 1,900 to 2,070 |
| That wait, and never under 0.8 of the recent orders † | 412, 584, 720 | 37.1, 38.8, 40.2 | 205 to 231 | 2,660 to 2,760 |
| **All three, which was chosen** † | 584, 720, 720 | 38.9, 40.4, 40.4 | 174 to 219 | 2,600 to 2,660 |
| Plain Chromium | 720 | 40.7 | 151 to 167 | 2,670 |

The calls with fewer lines were mostly those played while the machine's cores were being taken from it.

| Before; the wait alone; all three † | PSNR | Frozen, % | PESQ | Picture, ms |
|---|---|---|---|---|
| 12% loss | 37.2; 37.7; 38.8 | 0; 0; 0 | 4.03; 3.85; 4.01 | 237; 269; 251 |
| Cliff | 35.0; 35.2; 35.7 | 6.5; 1.2; 6.2 | 3.37; 3.81; 3.26 | 243; 250; 250 |
| 4G, six calls each | 35.9; 36.1; 36.2 | 3.7; 3.8; 3.5 | 3.37; 3.24; 3.40 | 296; 281; 288 |

These are means. **Costs:** larger frames take longer to send, so the picture is about 14 ms later under loss, and up to 40 on a clean link. A browser takes 1.6 cores, and not 1.3. The cliff's PESQ is 0.1 lower, which is within one build's spread.
The wait alone was much the best at the cliff, so dropping the floor at a second low order is worth a try. 500 kbit/s never reaches 720 lines. VP8, and any encoder that takes no new bitrate, are as they were, since they were not measured.

## The six changes, each by itself

The first is the wait above, and each of the others is on top of that alone. They are in the commit "Try the microphone's own reader, a video element, a shallow queue and sound that never rides".

| | Clean: picture, ms | Sound, ms | 4G: frozen, % | PESQ | Simulated 4G: more bad seconds, in points |
|---|--:|--:|--:|--:|--:|
| The wait | 186 to 212 | 280 to 300 | 3.8 | 3.24 | |
| `eager`: show a picture once it is whole, while sound is on time | 191 to 216 | 265 to 315 | 4.1 | 3.16 | 0.5 ± 0.6 |
| `shallow`: only 3 kB of picture in the link's queue | 183 to 209 | 265 to 290 | 4.4 | 3.20 | 1.1 ± 0.7 |
| `alone`: over 1 Mbit/s, sound never rides with a picture | 186 to 199 | 275 to 295 | 4.3 | 3.23 | 0.8 ± 0.7 |
| Those three (in browsers, with `latency: 0.01`) | 131 to 159 | 230 to 235 | **5.5** | **3.02** | **2.8 ± 0.7** |
| The microphone's `latency: 0.01` | 167 to 217 | 245 to 320 | | | |
| `mic`: that, and `MediaStreamTrackProcessor` | 181 to 212 | 230 to 260 | 4.0 | 3.35 | |
| `element`: a `<video>` for the canvas | 165 to 182 | 250 to 270 | 4.8 | 3.30 | |
| All six | 124 to 173 | 200 to 245 | **5.3** | 3.23 | |

**4G is made worse by the endpoint's three, and most by `shallow`.** The simulator shows it with no browser at all: 30 seeds of 60 s over the same drive, with `--jitter 2ms`, go from 1.9% to 4.7% of avoidable bad seconds.
The three costs about add up, and each is too small to see in three real calls. Our guess is that a radio link serves in bursts, and a shallow queue has nothing to give it; that was not tested.
Our first guess, that the page's sound buffer loses its cover when pictures come early, was wrong: on 4G it stayed near 200 ms in every case.

**`eager` gains nothing by itself.** The sender's own bursts make some sound 50 ms late in nearly every ten seconds, so the path never counts as calm. It did for most of a call in none of 6 without `shallow` and `alone`, and in 4 of 6 with them.

| Median, and slowest 1%, in ms: the second call of each | Before | All six |
|---|--:|--:|
| Picture: encode | 10, 38 | 12, 26 |
| Sender's queue and link, of which 35 is the link's delay | 59, 91 | 57, 114 |
| Buffer | 62, 155 | 2, 119 |
| Decode | 2, 9 | 4, 11 |
| Wait for sound | 0, 14 | 9, 80 |
| Draw, and to the screen | 15, 29 | 4, 17 |
| Sound: to the Worker, and encode | 14, 25 | 13, 26 |
| Sender's queue and link | 46, 83 | 41, 64 |
| Buffer | 76, 132 | 60, 105 |
| The block, the microphone and the card, by subtraction | 110 | 89 |

So even all six miss 100 and 165 ms. What bounds both is a frame of two to four times its order, which the link takes 40 to 80 ms to send, and which both buffers then follow.

## What was built of them

**`mic`.** The Worker reads speech from the track, with the worklet's own resampler. The card still has music, a muted track, and Firefox's microphone.
A track's timestamps count its samples, so sound that the system lost looks like a lag. We first took the least lag ever seen, and one call's sound was all dated 400 ms too old, and lost. A lag that lasts for 100 ms and ten pieces is now taken for a gap.

**`element`.** `party.element` is a `<video>` where the browser can feed one, and `party.video` is still the canvas. A picture counts as played when it is handed over in time, as for the canvas, and reaches the screen sooner after that: 4 ms and not 14.

| Clean link, H.264, three calls each on a quiet machine | Picture, ms | Sound, ms | PSNR | PESQ | Cores |
|---|--:|--:|--:|--:|--:|
| Before | 143 to 178 | 230 to 270 | 40.3 to 40.5 | 4.36 to 4.41 | 1.45 to 1.56 |
| Those two, and a steady sender, with the receiver's gate never open | 134 to 140 | 200 to 210 | 40.3 to 40.5 | 4.35 to 4.42 | 1.34 to 1.40 |
| The 4G drive, before | 249 to 315 | 420 to 440 | 35.9 to 36.0 | 3.04 to 3.63 | |
| After. Frozen went from 3.7% to 3.7% | 250 to 312 | 370 to 410 | 35.8 to 35.9 | 3.39 to 3.98 | |

| Median, and slowest 1%, in ms: the third call of each | Before | After |
|---|--:|--:|
| Picture: encode | 11, 26 | 12, 22 |
| Sender's queue and link | 58, 95 | 58, 101 |
| **Buffer** | 58, 109 | **57, 97** |
| Decode; draw, and to the screen | 3, 9; 14, 23 | 3, 10; 4, 11 |
| Sound: to the Worker, and encode | 14, 27 | 18, 32 |
| Sender's queue and link | 46, 99 | 43, 68 |
| **Buffer,** which keeps in step with the picture's | 71, 100 | **73, 92** |
| The block, the microphone and the card, by subtraction | 110 | 70 |

**`shallow`, `alone` and `eager`** are now one setting, `Eager`, which pages set. The sender keeps 8 ms of picture in each leg, and lets sound go alone, only on a steady path. The hard part was when the receiver may drop its buffer.
These are points of avoidable bad seconds, by `harborline sweep --eager --jitter 2ms --against`.

| Steady is 2.8 Mbit/s for 4 s. The receiver is eager while | The 4G drive | Others | In real pages |
|---|--:|---|---|
| No sound was 30 ms late | -0.3 ± 0.5 | 300 of the population: 0.1 ± 0.3 | Never eager: the microphone comes in bursts of 23 ms |
| No sound was 50 ms late | **1.1 ± 0.7** | 0.2 ± 0.3 | Seldom, on a noisy machine |
| The sender says steady, and none was 75 ms late | **1.2 ± 0.7** | 80 over recorded radio links: 0.1 ± 0.3 | |
| The same, after 8 s | 2.2 ± 1.4 | 0.0 ± 0.1 | |
| That after 4 s, and none was 35 ms late since its sending | -1.2 ± 1.0 | Never eager on a clean link | |
| The same at 45 ms | 1.0 ± 1.1 | | |
| **The sender says steady, which also needs 3/4 of its recent peak; 75 ms** | **-0.4 ± 0.5** | 200 of the population: 0.1 ± 0.3 | Eager, in the one call that was played |

The drive's cost was one freeze, in nearly every seed: its downlink has 8 Mbit/s for 9 s, slides, and stalls. No bound on lateness parts that from a clean link, but the slide does. The rule was fitted to that drive, so trust the other column more.
On the simulated clean link the picture's median goes from 129 to 71 ms, and motion is less even: 27 harmonic frames a second, and not 30.

**The last row was not timed on a quiet machine.** In one call on a very busy one the picture's buffer was 1 ms, but the picture then waited 44 ms for its sound, whose buffer followed that machine's pauses: 129 to 144 ms, and 200 to 210 for sound.
By the stages above a quiet machine should give about 90 and 165. That is an estimate, and the first thing to measure. Loss, the cliff and 500 kbit/s were played only on a noisy machine, with no baseline beside them.

## Fetching ahead

`prefetch()` loads the Worker and the worklet with no token. With files that are served as immutable, the first picture at 400 kbit/s then took 1.9, 1.5 and 1.2 s † (`scripts/quality 400 -visit 2`). The files are not named by their content.

`harborline web` now writes five bundles for seventy scripts, by esbuild's Go package. The gain was not timed. `harborline up` serves the sources, since several tests reach into the Worker's modules. The module has grown to about 1.1 MB, and **a first visit cannot reach 17 s,** which needs about 700 kB.
Its code is flat: compressed one by one, the runtime has 255 kB, `seat` 69, `endpoint` 59, `send` 55, `route` 45 and JSON 43, and no package that a page does without has over 10. It would take another compiler.

## The self-test

`selftest.html` makes a call between two parties in one page. `scripts/webkit` ran it four times in WebKitGTK 2.50, on a very busy machine. Twice it had all of its sound, by WebSocket, and twice none.
**It never sent a picture,** from a canvas or from WebKit's mock camera, and we did not find why, nor whether it did before this work. So it is not in CI.
