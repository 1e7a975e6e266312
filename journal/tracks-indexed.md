# Indexing by track before there are tracks

**Problem.** A stay is to have up to four video and four audio tracks. The planner and the ledgers were both about to be rewritten around
exactly one camera and one microphone, and would have needed a second rewrite.

**Choice.** Shape the state now, and change no packet. An `event.Stream` is a kind and a track in one index, laid out so that the microphone
and the camera keep the values 0 and 1. `body.Counts` has eight places, and packets carry the first two.

| State | Now | Why |
|---|---|---|
| A sender's `stream.Video` | One for each track, made when it is first written | Frame numbers, layers and references are a track's own |
| Its budget for repair, and who is watching | Shared, in `stream.Receivers` | Four tracks must not repair four times as much, and sound may ride with any picture |
| `stream.Audio` | One for all tracks | A packet boards whatever is oldest |
| A receiver's queue, layers and request for a key frame | One for each stream, made on first use | A layer's table of references takes 8 kB |
| `playout.Pace` | One delay, but the last picture shown is by track | Tracks stay in step, and one does not space out another's frames |

**Measured.** The records of 28 scenarios (`calls/`, `people/`, `floor/`, four of `groups/`, two of `link/`) were the same byte for byte. They took 19.9 s of CPU before
and 20.0 s after, and their peak memory summed to 2.15 and 2.18 GB. One run each.

**Not done.** The packets' track bits, `Lost.Track`, orders for any track but the first, and a score for each track. `Sender.video` is the track that the plan is made for.
The video tag now has no spare bit beyond the two for the track: the last two mark [sated and secondhand frames](report-scores.md).
