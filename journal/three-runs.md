# Three runs of the picture and the sound, and what bounds the misses

[AV1](av1.md) and [the sound](sound.md) had been run once on each link. These are three runs of `scripts/quality` at `28aaaeb2`, with seeds 11 to 13, which nothing was tuned on, and one of `833328a` on the same rig.
Each figure is the mean of both ways.

**The six cores ran nothing else, but they were not quiet.** The virtual machine's other 26 had a load of 70 to 110. One build took 1.24 cores at 500 kbit/s before that load had built up, and about 1.6 after. So three runs on an idle machine are still owed.

| | Clean | Cliff | 12% loss | 4G | 500 kbit/s |
|---|---|---|---|---|---|
| PSNR, dB | 41.8, 38.7, 38.7 | 39.4, 40.0, 37.6 | 38.4, 41.4, 41.3 | 40.3, 40.3, 40.3 | 38.2, 38.0, 38.0 |
| `833328a` | 40.6 | 36.9 | 39.0 | 36.1 | 34.9 |
| Lines | 720, 540, 540 | 687, 720, 540 | 540, 720, 720 | 720, 720, 720 | 720, 720, 720 |
| `833328a` | 720 | 517 | 692 | 370 | 360 |
| Frozen, % | 0.0, 0.0, 0.0 | 1.7, 1.8, 2.1 | 0.0, 0.0, 0.0 | 2.7, 1.7, 3.0 | 0.2, 0.3, 0.0 |
| `833328a` | 0.0 | 3.2 | 0.0 | 3.1 | 0.0 |
| Picture's delay, ms | 178, 168, 151 | 245, 228, 236 | 231, 244, 240 | 267, 275, 275 | 263, 255, 265 |
| `833328a` | 162 | 204 | 266 | 217 | 180 |
| PESQ | 4.25, 4.20, 4.33 | 3.80, 3.93, 3.90 | 4.18, 4.08, 4.03 | 3.66, 3.71, 3.62 | 4.08, 3.90, 4.01 |
| `833328a` | 3.56 | 3.18 | 2.98 | 3.22 | 3.59 |
| Sound's delay, ms | 265, 250, 260 | 350, 325, 375 | 315, 355, 325 | 370, 380, 370 | 385, 355, 365 |
| `833328a` | 255 | 300 | 370 | 325 | 280 |
| Cores | 2.11, 1.80, 1.68 | 1.82, 1.59, 1.56 | 1.76, 1.85, 2.02 | 1.68, 1.57, 1.82 | 1.55, 1.40, 1.42 |
| `833328a` | 1.51 | 1.21 | 1.50 | 1.09 | 1.04 |

- **Held in all three:** PESQ on the first four links; PSNR on 4G and at 500 kbit/s; freezes and the picture's delay on the clean link and at 12% loss.
- **Missed in all three:** no freeze at the cliff; the picture's delay there (227 ms), on 4G (255) and at 500 kbit/s (185).
- **Missed in one or two:** PSNR on the first three links; freezes on 4G (2.4%) and at 500 kbit/s (none); PESQ there (4.0); the sound's delay on the clean link (260) and at 12% loss (330).
- **CPU** at 720 lines was 1.2 to 1.5 times `833328a`'s, but 1.44 to 1.67 on 4G, where that sent a quarter of the pixels. The target is 1.5, and the machine's load moves the ratio by more than that miss.

## 500 kbit/s: the sender's estimate

We had blamed AV1's uneven frames. The records show something larger: every second or two the forecast of this steady link leaps to 800 to 1,100 kbit/s, the orders double, and sound takes up to 200 ms where it took 70. Both buffers hold those peaks.
A frame here is about 1.4 kB, which fits in the shaper's bucket of one packet. Our reading is that a short frame lets the bucket fill, and the next then seems to have crossed a wide link.

| One call for each figure | PSNR | Picture, ms | PESQ |
|---|--:|--:|--:|
| Before the sound's change, with the machine at its quietest | 38.2 | 201 | 4.30 |
| The page follows a rising order slowly at first, and then faster | 38.2 | 210 | 4.16 |
| **The page never aims over 330 kbit/s,** as if it knew the link | 38.0 | **142** | 4.29 |

So the page's encoder and buffers can meet the target with 40 ms to spare, for 0.15 dB. But a page cannot find that cap from its orders: under it they stayed mostly at 1,000 to 2,500 for ten seconds together, just as after a real widening.
The mend belongs in `endpoint/leg/shaper.go`, and **has not been tried.**

The three runs were so much worse than 201 that we suspected the sound's change. Played alternately under load, its old constants gave 233 and 242 ms, and its new ones 238 and 269. PESQ was 4.21 and 4.07, against 4.00 and 3.92.
So most of the rise is not the change's. The replay shows no cost on this link, but two pairs cannot rule out 15 ms and 0.2.

Evener frames are not to be had from the control. With Chromium's encoder, a steady order of 340 kbit/s and no network:

| | PSNR | Error in size, RMS | Longest queue, ms |
|---|--:|--:|--:|
| As it is | 39.24 | 34% | 101 |
| Go only half way to a finer step | 38.88 | 33% | 111 |
| Learn more slowly; repay more slowly | 39.14; 39.19 | 34% | 121; 110 |
| Sharpening is thought to cost half; nearly twice | 39.23; 39.16 | 35% | 98; 108 |
| A slope that depends on the motion, the evenest of three | 38.84 | 30% | 95 |

## The cliff: frames that left before any news

In one call's downlink, five frames were made from when the fall first delayed one until the sender stopped, 70 ms after it. They were 390 kbit, which takes 0.97 s at 400 kbit/s, against a deadline of 0.4. The picture stood for 1.33 s.
Even the two of one round trip take 0.44 s. So no freeze at all needs a sender that is well under the link as it falls, or luck.
The rest was avoidable: the brake lapsed after 0.5 s, before any news of the new rate, and three more frames added 0.24 s. They were 1.5 to 2.5 times their orders. Neither cause is mended.

The target is `833328a`'s figure on another rig. On this one it froze for 3.2%, and we freeze for 1.7 to 2.1.

## 4G, and after the cliff: the picture waits for its sound

On the downlink, sound takes 320 to 360 ms several times in a call, and its delay then stays near the deadline. Pictures were ready at about 240 ms, and were painted at 303.
In the three runs that way's sound was already 98 to 123 ms behind its picture, where lips allow 125. So the picture can gain little unless the sound comes sooner, and that costs PESQ:
[30 ms for 0.3](sound.md#what-failed), where we have 0.12 to 0.21 to spare. Falling sooner gains 10 to 14 ms in [a replay](sound.md#behind-the-picture), and loses up to 0.08 on three links.

## Not mended: a hitch costs 720 lines for a minute

Each miss of PSNR is a call in which both browsers found themselves short of CPU at the same moment, 3 to 8 s in. One was back at 720 lines in 3 s, and the other stayed at 360 to the end. Every call that kept 720 lines met its target.
When an encoder falls behind, `encode.js` gives up AV1 for 15 s and 720 lines for 60, both at once. `833328a` kept H.264 at 720 lines on these cores, so the first step might have been enough. Taking them one at a time has not been tried.

## Bad seconds against plain Chromium

The 30 calls were **not played again** in browsers, so the miss stands as [last measured](browser.md#what-is-still-missed): 17.5%, where a quarter of Chromium's is 13.5.
That entry's bound, that native parties themselves only just reach a quarter, is out of date. On the 30 calls that `scripts/browser-figures` takes from seed 1000, simulated with a plain encoder, `833328a` has 11.7% and `28aaaeb2` 7.5%.
An ideal sender that knows only the past has 3.9%. Browsers that gained as much would be at about a quarter, but the simulator has promised them too much before.
