# Sound that keeps still

**Problem.** An independent review found a browser's sound worse than LiveKit's on a good link, and 150 ms later at 12% loss. Sound shared the endpoint's delay with the picture, so each large
frame moved it. The worklet followed by changing the pitch, and only faded a gap. Opus for speech also took 21 dB from a stethoscope's 30 Hz.

**Design.**

- The endpoint hands a browser its sound as soon as that is in order (`playout/pace.go`), so there is one buffer and not two.
- The delay is the second worst of the last twenty half-second peaks (`audio/delay.js`). It rises at once, and falls only when it is 35 ms too high (60, until it was kept [behind the picture](#behind-the-picture)).
- The worklet follows by cutting or repeating a period: in a pause, or in speech when it is 40 ms out. A gap gets the last period, fading over 60 ms. Only a real block is ever told of as played.
- Under random loss, spare copies ride in the next packets (`stream/audio.go`).
- Music is CELT at 64 kbit/s, which the listener sees from the packet. It is played up to 0.3% faster or slower, or skips once. Its gaps stay silent, since a repeated heart sound could mislead.

## In browsers

`scripts/quality`: PESQ, and ms from mouth to ear, as means of both ways. The picture also went from H.264 to AV1 between the first row and the others.

| | Clean | Cliff | 12% loss | 4G | 500 kbit/s |
|---|---|---|---|---|---|
| Before | 3.74, 245 | 3.30, 315 | 3.21, 370 | 3.20, 340 | 3.80, 250 |
| Before the last tuning | 4.19, 240 | 3.68, 320 | 4.02, 325; 3.73, 290 | 3.48, 330 | 3.98, 290 |
| **At `11756489`** | 4.31, 240 | 3.81, 290 | 3.79, 295; 3.94, 300 | 3.61, 355 | 3.95, 350 |
| Wanted | 4.1, 260 | 3.7 | 3.8, 330 | 3.5 | 4.0 |

That is one run each, or two. 500 kbit/s misses, and its sound is later than it was. There, 1% of sound took over about 215 ms to come beside AV1, against 115 beside H.264, and the delay holds those peaks.
The picture then waits for it. The mend is a shorter queue at the sender.

Music, from a PulseAudio microphone to the other browser, is within 0.1 dB at 30, 60, 150, 1,000, 4,000 and 12,000 Hz. Encoded as speech it was -20.7, -8.6, -0.5, -0.3, 0.2 and -1.4 dB.

## Each change by itself

We recorded when each frame came in five real calls, replayed that through the player and the worklet in Node, and scored 29 s each way. The constants were tuned on these calls and later ones, but not on those of the bold row above.
Each cell is PESQ and the delay in ms from the capture's stamp to the card. Mouth to ear is about 100 ms more. Differences under 0.1 in one cell are noise.

| | Clean | Cliff | 12% loss | 4G | 500 kbit/s |
|---|---|---|---|---|---|
| Handed over at once, to the old player | 3.53, 122 | 2.91, 169 | 2.98, 189 | 2.64, 207 | 3.64, 117 |
| and a steady delay | 4.25, 147 | 3.40, 237 | 3.52, 250 | 2.59, 283 | 3.96, 155 |
| and periods cut or repeated | 4.24, 150 | 3.61, 217 | 3.71, 251 | 3.29, 294 | 4.00, 157 |
| and gaps concealed | 4.24, 150 | 3.64, 217 | 3.86, 251 | 3.45, 294 | 3.99, 157 |
| and Opus at complexity 10, not 5 | 4.37, 150 | 3.73, 215 | 3.98, 253 | 3.52, 295 | 4.15, 156 |

In browsers, handing over at once saved 20, 60, 95, 40 and 45 ms by itself, and cost 0.3 to 0.7 of PESQ. Complexity 10 takes 3 to 5% of a core in all.
The sinc that replaced linear resampling gains no PESQ. It keeps music's treble flat on a card of 44.1 kHz.

**Spare copies,** by one call in browsers at 12% loss each, and 500 simulated calls (seed 550101, against `92e4461b`; we chose among the three on that seed):

| | PESQ | Mouth to ear | Bad seconds, points |
|---|---|---|---|
| Worth a thirtieth of a frame, which hardly ever buys one | 3.62 | 360 | -0.07 ± 0.10 |
| Worth half a frame, at any loss | 4.15 | 285 | +0.33 ± 0.14, with the limit of 5% of the path |
| **Only over 5% loss, with sound arriving promptly and little queue** | 4.02, 3.73 (with AV1) | 325, 290 | +0.01 ± 0.10 |

The second row is `4c6bb0ed`. Without the limit of 5%, copies pushed the picture under its floor in two tests of severe loss.

## Behind the picture

At 12% loss three calls scored 3.64, 3.86 and 3.75. Their records showed sound coming within about 130 ms, but for one frame every 5 to 10 s at 200 to 250, which we take for a resend after all its copies were lost.
The delay forgets a lone stall, so each made a gap, a rise and a fall. The picture meanwhile stood at about 210 ms, because its own resends are common. Sound could have waited that long at no cost to it.

We replayed the arrivals of ten calls as above, scoring 44 s each way. Each cell is PESQ, the sound's ms to the card, and the picture's to the canvas. The rows with a star had only the first call of each of the last three links, where the first row had 3.65, 217, 203; 3.55, 274, 262; and 4.35, 206, 193.

| | Clean | 12% loss, 3 calls | Cliff, 2 | 4G, 2 | 500 kbit/s, 2 |
|---|---|---|---|---|---|
| As it was: up to 45 ms ahead of the picture, 15 of headroom, falls at 60 | 4.05, 170, 166 | 3.86, 192, 215 | 3.61, 214, 202 | 3.41, 261, 254 | 4.05, 228, 215 |
| Level with the picture* | | 3.69, 219, 216 (first call, which had 3.69, 191, 216) | 3.66, 222, 207 | 3.61, 274, 263 | 4.34, 200, 200 |
| 25 ms behind it* | | 3.96, 236, 225 (the same) | 3.63, 234, 219 | 3.73, 296, 271 | 4.34, 214, 209 |
| Falls at 30, alone* | | 3.61, 191, 215 (the same) | 3.58, 212, 189 | 3.61, 274, 252 | 4.27, 187, 190 |
| Forgets no stall* | | 3.75, 250, 236 (the same) | 3.72, 216, 201 | 3.66, 284, 279 | 4.30, 198, 194 |
| Also holds the third worst stall of 30 s* | 4.10, 175, 171 | 3.97, 213, 217 | 3.71, 219, 205 | 3.87, 306, 287 | 4.37, 224, 210 |
| Falls at 35, but no lower than the picture | 4.13, 164, 165 | 4.10, 221, 215 | 3.55, 210, 192 | 3.49, 269, 255 | 3.99, 221, 215 |
| The same, with a memory of 40 s | 4.09, 165, 167 | 4.10, 216, 215 | 3.75, 222, 207 | 3.79, 299, 279 | 4.24, 254, 241 |
| **25 ms behind, 5 of headroom, falls at 35** | 4.11, 172, 168 | 4.08, 215, 216 | 3.65, 221, 206 | 3.56, 273, 256 | 4.05, 228, 215 |

The last loses no PESQ anywhere, costs the picture at most 4 ms, and changes only constants. A long memory scores more, but the picture then waits 25 ms longer on the two links where it is already late.
The price is 23 ms of sound's delay at 12% loss, and lips that are that much further out. Played as music, five of these calls jumped 38 times, against 45 before.

## What bounds it

- **The deadline.** On 4G about 3% of frames come too late for any delay. A delay held at the deadline scores 3.86 there and 4.27 at the cliff, but the picture waits for its sound, and would be 80 to 160 ms later.
- **The browser.** Chromium reports 31 ms from microphone to worklet, and 46 from worklet to loudspeaker. A block is 20, and Opus looks 6.5 ahead.

## What failed

- `latencyHint: 0` saves 14 ms on paper. The card ran dry 8 times in 28 s, PESQ fell from 4.39 to 4.07, and the delay was the same.
- A memory of 5 s in place of 10 saves 15 ms and costs 0.09. Leaving out three peaks saves 11 ms and costs 0.11. Holding no more than 280 ms saves 30 ms on 4G and costs 0.3.
- The splicer's thresholds hardly matter, except that splicing speech from 25 ms out costs 0.11.
- We took any CELT packet for music. Firefox ignores `signal: 'voice'` and sends a steady tone so, and its listener then stayed near the deadline. Hence the test of size, and the skip.
- Chromium accepts `applyConstraints` to turn voice processing off, and leaves it on. So music must be opened as music.

Not tried: reading the microphone by `MediaStreamTrackProcessor`, and frames of 10 ms. Nobody has listened to any of this.
