# AV1, with a quantizer for each frame

## The problem

An independent review found that we sent 360 lines on links that could carry 720, which bad seconds cannot see. Its rig is now `scripts/quality`
([docs/quality.md](../docs/quality.md)), on the lab's network in place of its own. This is H.264, one run, the mean of both directions. 4G is a recorded drive that is not in this repository.

| | Clean | Cliff | 12% loss | 4G | 500 kbit/s |
|---|--:|--:|--:|--:|--:|
| PSNR, dB | 40.7 | 36.7 | 39.1 | 36.1 | 34.9 |
| Frozen, % | 0 | 1.8 | 0 | 2.0 | 0 |
| Picture's delay, ms | 159 | 203 | 261 | 230 | 165 |
| PESQ | 3.74 | 3.30 | 3.21 | 3.20 | 3.80 |
| Sound's delay, ms | 245 | 315 | 370 | 340 | 250 |
| Cores | 1.50 | 1.08 | 1.30 | 1.04 | 0.88 |

## What was chosen

AV1 in software, among browsers that all decode it and are not short of CPU. One full run of each link, on a machine whose other cores were busy. Sound's own buffer was changed at the same time, and the picture waits for its sound, so the delays are of both changes.

| | Clean | Cliff | 12% loss | 4G | 500 kbit/s |
|---|--:|--:|--:|--:|--:|
| PSNR, dB | 41.8 | 40.0 | 41.4 | 40.3 | 38.1 |
| The target | 41.5 | 39 | 41 | 39 | 37 |
| Frozen, % | 0 | 1.9 | 0 | 1.1 | 0 |
| Pictures a second | 29.6 | 28.2 | 29.3 | 28.6 | 28.4 |
| Picture's delay, ms | 169 | 204 | 234 | 258 | **211** |
| CPU, against H.264's | 1.33 | **1.56** | 1.45 | 1.46 | **1.60** |

The figures in bold miss their targets, of 40 ms more and 1.5 times. Runs of earlier settings had 203 to 257 ms at 500 kbit/s. One on 4G, at a load average of 300, stepped down to H.264 and had 35.8 dB and 4.7% frozen.

- **Delay.** At one quantizer, frames of a still scene vary by a third. OpenH264 evens that out within a frame, and a page cannot. In a swing even the coarsest 720 lines take twice the order.
  The receiver's delay follows those peaks, and they cost sound about 0.3 of PESQ at 500 kbit/s.
- **CPU.** Of 1.4 cores the encoder takes 0.5 and the decoder 0.1. `contentHint` and temporal layers saved nothing, and WebCodecs has no setting for speed.
- **The freeze at the cliff** is the sender's queue, and is the same with either codec.

## The codec, alone

The film's still half and its moving half. CPU is all threads', for one frame.

| | kbit/s | PSNR | CPU, ms |
|---|--:|--:|--:|
| H.264, 360 lines | 297, 301 | 34.4, 33.4 | 1.7 |
| H.264, 720 | 1,498, 1,498 | 39.9, 39.1 | 9.9 |
| AV1, 720, quantizer 110 | 573, 1,541 | 40.2, 42.2 | 19 |
| AV1, 720, 170 | 118, 641 | 38.5, 39.6 | 12 |
| VP9, 720, 170 | 166, 652 | 37.9, 39.0 | 14 |
| AV1, 720, 210 | 62, 374 | 36.4, 37.1 | 12 |
| AV1, 720, 255 | 41, 196 | 31.8, 30.8 | 12 |
| AV1, 544, 160 | 130, 521 | 36.1, 36.7 | 8.1 |
| AV1, 360, 160 | 79, 299 | 34.2, 34.6 | 4.0 |

So VP9 is not used, and nor are 544 lines. At 360 lines AV1 gains little for twice the CPU, so a slow device goes straight to H.264.

## The control

| Each step, at 500 kbit/s | PSNR | Delay, ms | What the records showed |
|---|--:|--:|---|
| A quantizer from the last frames' sizes | 37.2 | 226 | Each swing made a frame of 5 to 8 orders, and two changes of size. |
| Measure motion first, skip frames when in debt, and change size slowly | 38.1 | 229 | Frames fell short after a low order, and the sender then ordered twice the link. |
| Make up for shortfalls, and remember how sharp the picture is | 38.1 | 203 | In another run, three wild orders became frames of up to 6,400 kbit/s, and a freeze of 1 s. |
| Follow a rising order slowly (not kept) | 38.0 | 257 | The sender took the idle link for a wide one, and its orders doubled. |
| Limit only a doubling, and 15 steps of sharpening | 38.1 | 211 | |
| Bring the picture's buffer down four times as fast (not kept) | 38.1 | 228 | The picture was waiting for its sound. |

With recorded orders and no network, measuring motion alone was worth 0.26 dB and the swing's key frame. Making up for errors alone halved the skipped frames.
Believing that a coarser step saves as much as a finer one costs made overshoots a quarter worse. No other constant mattered much.

On the film of grass, the picture began at 360 lines and stayed there, at quantizer 160, because it grew only under 155. That gave 29.4 dB at 500 kbit/s. Growing under 180 gives 34.0 dB and 261 ms, against 27.9 and 220 for H.264. The five links were run before that change, and were at 720 lines throughout.

## Agreeing

Pages used to say what they could not decode in a message that began with 0xff. Native programs got that as a message, which was bearable only while it was rare. It is now a record of the channel, which a party with the usual codecs never sends.

Until a newcomer has spoken it is taken to lack AV1, so a browser's arrival can cost two key frames. The other way would send a native party frames that it cannot decode.
That quick change of codec showed that a decoder was not reopened within 500 ms, which blanked a call's first two seconds. The limit is now for each codec.

An AV1 frame can state its own size, so the check is on how many bits the sequence gives it, and not on the stated maximum. One picture is allowed in each frame.

## One slow core

With one browser confined to a core, it stepped down within 1.5 s, with gaps of up to 0.73 s as the call began. A device with two cores or fewer now never tries AV1.
Its longest gap was then 0.39 s, against 0.44 before any of this. All of these gaps were in the first three seconds. A device that becomes slow in mid-call was not measured.

## The first visit

At 400 kbit/s the first picture takes 35 s, against a target of 25, and 1.6 s on a second visit. That is with the browser's own cache, and every file revalidated, so no service worker was written. The page shows the download's progress.

| The module, with Brotli | MB |
|---|--:|
| As built | 1.58 |
| `wasm-opt -Oz` | 1.58 |
| No inlining, whose cost in CPU was not measured | 1.41 |
| What 25 s allows | 1.1 |

TinyGo is in neither Debian 12 nor the conda-forge that we could reach, and was not tried.

## Not measured

VMAF, any viewer's opinion, phones, hardware AV1, shared screens' quality, and groups' CPU.
