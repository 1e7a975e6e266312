# Firefox's picture froze for seconds at a cliff

In the lab's call from 3,500 to 500 kbit/s, the picture that Firefox sent was frozen for 16 to 23% of the time, with a blank of over 3 s, and a fifth of its sound was lost.

**Cause.** The records showed frames of 2,400 to 8,100 kbit/s against orders of 150, for five seconds. Firefox makes a key frame at each new bitrate, so its VP8 is left at one
nominal rate and told that frames last longer or shorter. Two things were wrong with that.

- A frame's timestamp was the last one's plus its *own* duration. When the duration fell from 73 ms to 5, the frame ended before the last had.
- After six good seconds the encoder went on making large frames until it had overshot by about a second of its nominal rate, which was 1,000 kbit/s.
  Our reading is that libvpx takes its frame rate from frames' ends, and coarsens only as its buffer drains. We did not read Firefox's source.

| One run each, with `lab internal/proving/lab/testdata/browsers.yaml --browsers chromium,firefox` | Frozen | Sound lost | Bad seconds |
|---|--:|--:|--:|
| Before | 23.0% | 20.1% | 25% |
| Each frame begins where the last ended | 14.1% | 7.0% | 21% |
| And a nominal 120 kbit/s | 4.3% | 3.3% | 7% |

With the encoder alone, frames took 24, 9, 7, 3 and 2 frames to fall under 800 kbit/s at nominal rates of 1,000, 300, 200, 120 and 60. At 60 it made only half of a later order of 1,200, and at 120 two thirds.
The first key frame also fell, from 31 to 13 kB.

**Wrong guess.** A first try with the encoder alone obeyed at once, which pointed at the sender. That try had only 40 good frames before its fall, and the fault showed with 180.

**What is left.** Chromium's picture is frozen for 1 to 3% on the same link. Firefox's smallest key frame of 360 lines is 12 kB, and the frame after it is often as large.
Its AV1 ignores the quantizer and takes 36 to 60 ms a frame, and its VP9 takes 100.
