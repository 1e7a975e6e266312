# A report counts a blurred picture

**Problem.** A report's mush was a picture under 135 kbit/s, since a receiver does not know the link's room. The project's own score counts it under half of that room, up to 1,000.
So a call could stay at 150 kbit/s on a wide link with no bad second, and `CallsAreBad` could not see it.

## Which measure

Each was worked out from the records of 160 simulated calls over recorded links (610 streams, 35,380 s, 2 ms of jitter), and held against the outside judge.
940 seconds were only blurred. A *blurred stream* has ten of them or more, and is missed if under a third are found.

| A second is mush under | Of those seconds, found | Others called mush, points | Blurred streams missed, of 16 |
|---|--:|--:|--:|
| 135 kbit/s, as before | 2% | 0.2 | 16 |
| 300 kbit/s | 16% | 3.6 | 14 |
| 500 kbit/s | 37% | 8.4 | 11 |
| Half of the best that the stream has had | 37% | 5.0 | 12 |
| **Half of the room in the sender's forecast** | **57%** | **0.7** | **1** |
| That, or 300 kbit/s | 62% | 4.0 | 1 |

I had guessed that a sender which holds back believes its link to be thin, so that its word would find little, and that the receiver's own memory would do better. Mostly the sender knows the room, and holds back for another reason.

## How the receiver learns of it

| Option | Verdict |
|---|---|
| Widen the frames' mark of "sated" | It costs no byte. But a receiver cannot tell an older sender's unmarked frames from blurred ones, and one bit cannot keep the floor's rule too. |
| Two spare bits of each frame of sound | No byte either. But one packet of sound serves all receivers, and a muted party sends none. |
| A new count in the sender's report | An older coordinator refuses it, and it cannot be joined to the receiver's other bad seconds. |
| **A record in the pair's channel for each blurred second** | Chosen. It is sent only then, and an older receiver ignores it. |

## As built

120 other calls, 420 streams, once. The counts are those of the reports themselves.

| | Blurred seconds, by the judge | In reports | Of those, in the right stream | Blurred streams missed | Clean streams with 5 s or more reported |
|---|--:|--:|--:|--:|--:|
| Before | 653 | 36 | 17 | 13 of 13 | 0 of 224 |
| Now | 681 | 497 | 375 | 4 of 15 | 4 of 225 |

The records' bytes moved bad seconds by −0.25 ± 0.38 points on 500 other calls (`sweep --population 500 --seed 772001 --jitter 2ms --features blur`).

The four that were missed had late feedback, only TCP or a 3G link, and were not traced. A sender that believes its link to be thinner than it is still reports too little.

Real parties and pages send the records. Simulated ones do so only with `--features blur`, so that the pins move once, with the next change of the sender.
