# Drawing a run, and the README's picture

**Problem.** A score says that a call was bad, and not why. And the README needs one honest picture.

## Where the true capacity comes from

The records say what the sender believed, but only the scenario says what the link could carry, and `view DIR` gets no other argument.

| Option | Why not, or why |
|---|---|
| A new kind of line in the records | Other checkers read every `.jsonl`, and a capacity series is a recorded trace under another name |
| Copy the scenario and its traces into the folder | The folder could travel, but it would spread traces that are not ours to spread |
| **Note the path, scale and a checksum in `scenario.json`** | Chosen. The records do not change by a byte. An edited scenario is refused, where it would have drawn a wrong truth |

The price is `--scenario` for a folder that has moved to another machine. The page itself travels.

## Drawn in Go

We did not embed a charting library, because the README needs the same drawing as a file with no script. Go writes the SVG, and
about 50 lines of script add the pointer and the choice of stream. Capacity, freezes and bad seconds come from `check`, so page and
score cannot disagree. A 50 s call is a page of 59 kB, and a four-party call's twelve streams are 570 kB.

## Which call goes in the README

`scenarios/link/drop.yaml` in the lab, several runs at once on a busy machine. Bad seconds, of 48:

| | Every run | Played, kbit/s |
|---|---|---|
| Harborline, synthetic encoder | 0, 0, 1, 1 | 1,740 to 1,746 |
| Harborline, Chromium's VP8 | 3, 2, 2, and **2, 2, 6** | 1,362 to 1,406 |
| Plain Chromium | 20, 24, 24, and **25, 23, 25** | 831 to 919 |

The first draft showed the synthetic encoder, which obeys on the next frame. That flatters us: with a real one the cliff
freezes our picture for about 1.4 s. So `scripts/picture` holds the encoder equal, and shows the middle of three runs (in bold).
The picture leaves out delay, where Chromium is ahead: a median of 52 ms from capture to play, against our 105 ms.

## What the page showed at once

On the steady 3,500 kbit/s link, the lab's forecast settles near 3,700, and even its 5th percentile is above the truth.
The shaper's bucket, which lets a frame's first packet out at once, is the likely cause. It costs nothing here, since the encoder
stops at 2,500, and we have not followed it up.
