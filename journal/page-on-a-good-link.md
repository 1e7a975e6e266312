# A page on a good link: hold 720 lines, and leave the six changes off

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

## What was left off, and what remains

- `eager` is an option, and off. `shallow` and `alone` are only in that commit. Apply them only on a leg that the forecast holds to be steady, and not by rate, and then turn `eager` on.
- `mic` gains 40 ms of sound and no link was worse. The trial resamples crudely, and ignores music, a track that ends and Firefox. Build it next, with the worklet as the fallback.
- `element` gains 30 ms and 0.15 cores. But `party.video` is promised to be a canvas, stills are copied from it, and the page would not know that a picture was shown in time. It needs a new property, and `requestVideoFrameCallback`.

## Fetching ahead

`prefetch()` loads the Worker and the worklet with no token. With files that are served as immutable, the first picture at 400 kbit/s then took 1.9, 1.5 and 1.2 s † (`scripts/quality 400 -visit 2`). The files are not yet bundled, nor named by their content.
