# Files ride in Media packets, whenever the path would soon be idle

**Problem.** An independent review sent a 3 MB photo as messages. It took six minutes (8 kB/s), and a message behind it came 7 s late. The channel sends one segment in each round trip, on purpose.

**When a chunk goes.** The first party sends an endless file to the second. Frozen and kbit/s are its camera's.

| Population calls | | Frozen | Picture, kbit/s | File, kB/s: p10, median |
|---|---|---|---|---|
| The review's trial, 150 from seed 20001, with dark seconds counted as frozen | No file | 6.3% | 1,244 | |
| | After each frame, while the price is under the picture's worth | 6.5% | | 1, 11 |
| | The same, with the picture held to "sharp" | 6.3% | 835 | 6, 40 |
| Tried on 120 from 20001 | No file | 3.74% | 1,226 | |
| | **Between frames, behind at most 3 ms of queue in the low future** | 3.98% | 1,190 | 6, 27 |
| | The same, but slower on a restless leg | 3.94% | 1,189 | 5, 26 |
| | **Hurried: 10 ms, and the picture held to a third of the path** | 3.64% | 727 | 23, 91 |
| 40 of those | Hurried, to a quarter (no file: 3.63%, 1,175) | 3.55% | 545 | 30, 95 |
| Fresh, 150 from 70001, at `a17d4af9` | No file | 3.48% | 1,285 | |
| | A file | 3.68% | 1,254 | 5, 27 |
| | Hurried | 3.40% | 771 | 18, 92 |

    HARBORLINE_LONG=1 go test ./internal/proving/promises -v -run BesideAFile -track-calls 150 -track-seed 70001

Right behind a frame the queue is at its longest, so a chunk is dear there. Between frames the link is idle. The rule for restless legs gained nothing, and was dropped. The other constants are first guesses, and were not searched.
A file costs more than freezes: sound lost went from 2.51% to 2.68%, and avoidable bad seconds from 8.0% to 9.0%. Hurried, those are 55%, since a third of the link scores as mush.

On an idle 5 Mbit/s link with 80 ms there and back (`scenarios/files/idle.yaml`), 10 MB went at 571 kB/s, in the simulator and once in the lab. Headers, sound and reports leave about 578.

Between two Chromiums on those links, with sound and no picture, it went at 555 and 556 kB/s. A message took a median of 58 ms meanwhile (at most 65), against 43 and 45 with no file.
Three calls at once on six cores, with 5 Mbit/s at both ends, were starved: two got 337 and 344 kB/s, one did not finish in 30 s, and messages took up to 500 ms.
The page that times them is in `aa562800`. There, run `harborline lab internal/proving/lab/testdata/browser-file.yaml --browsers chromium --out DIR`, and `grep bench DIR/clinic.jsonl`.
A message there came at most 22 ms later than with no file. On 16 population calls, of 1,774 messages, the median was no later and the 95th percentile 44 ms; the 5th was 38 ms sooner, which is the noise.

    HARBORLINE_LONG=1 go test ./internal/proving/sim -v -run 'TestAFile.*Delays' -message-calls 16

**Offers are state, and not records in the channel.** The design had put them there. But a channel starts again with each change of slot or keys, so they would have needed a mailbox's numbering, and credits would have shared its one segment with messages.
A repeated offer and a repeated status need neither. That other way was not built.

**A chunk never waits in the scheduler.** It is cut when it can leave. So there is nothing to take back before a frame, and the planner never sees a file's backlog.

**A third party's picture.** A receiver divides its downlink by what each sender uses. I left that alone at first, though the design had warned of it.
In `scenarios/files/shared-downlink.yaml` a listener's file then took 118 kB/s, and cut the doctor's picture from 1,540 kbit/s to 790. Now only a hurried file counts as use. Any other is told of what the rest leave: 12 kB/s, beside 1,540.

**Not done.** A file for three parties is uploaded three times, since each accepts and reads at its own pace. A file does not resume in a party's next stay.
