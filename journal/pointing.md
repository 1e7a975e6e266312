# A mark names its frame, and the sender decodes that frame again

**Problem.** An expert could freeze a picture and draw on it, but no frame had a name that a page could see. The technician got the mark on a later picture, when the phone had moved.

## Carrying it

| Option | |
|---|---|
| In messages, with a prefix | Every chat would have to filter them, and `Undelivered` would count them |
| A record for each stroke | Needs a backlog, an error when that is full, and a replay for latecomers |
| **One mark for each party, as state** | A peer is sent the newest once it has the last, so 500 changes in a second cost a few records. It is told again on a new channel |

The name is the party, its stay, the track and the frame's number. The stay is there because numbers start again after a reload. A track that is published again
numbers from 0 for its sender and goes on for its receivers, so the endpoint translates. Without either, a mark would land on the wrong picture with no sign of it.

## Having the picture, in a page

A mark comes up to 400 ms and a one-way trip after its frame, and more with loss. A camera lends only a few frames, so they cannot just be held. Only the last option was built; the others' figures are arithmetic.

| Option | Cost | |
|---|---|---|
| Copy every frame | 166 MB for 4 s of 720p | Too much for a phone |
| Keep all frames since the last key frame, and decode on demand | Nothing until then | Key frames may be an hour apart |
| Send the frozen picture as a file | 25 to 100 kB down the technician's link, at each freeze | Right for third parties too, and free until used. But it is seconds late on the links that we are for, and a native party would need an image encoder |
| **Keep 120 encoded frames, and a decoder that has had all before them** | At most about 1.3 MB, and one more decode | |

That decode is not cheap. A Chromium that only sent 720p AV1 and sound took 0.73, 0.72 and 0.68 cores without it, and 0.89, 0.78 and 0.77 with it, in alternate runs of 10 s on a busy machine.
I had guessed half of that. So it is an option, `pointing`, which the call page sets. If it proves too much for phones, send the file.

A third party would need such a decoder for every picture that it receives. It shows its newest picture instead, and says so.

The test numbers each picture in stripes, and reads the number at both ends, near a key frame and 150 frames later.

## One's own picture

A receiver keeps only the picture that it shows, so freezing one's last picture would nearly always be inexact for the others. `call.freeze()` takes the *next* one that is to be encoded.
Its mark then races that frame, which must still be encoded, decoded and held for its sound, and a receiver waits up to 400 ms for a frame that it has yet to show.
If the mark loses, or the frame is lost, the receiver shows a later picture and says so. Keeping a receiver's last eight pictures would mend that, for 30 MB a tile and a copy of every frame, and was not built.
