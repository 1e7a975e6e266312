# A recorder is a party, and writes one Matroska file

**Problem.** An independent review could not ship a telehealth visit. It had to write its own recorder, nothing told the parties of that, and it filled half of a phone's screen with "Waiting for the picture…".

## Telling the parties

| Option | |
|---|---|
| The recorder sets a state, as for muting | It can leave that out, and the state comes after the keys have gone |
| A reserved role | Roles are the application's own words, and some will have used this one |
| **A claim in the token, signed into the badge** | A party checks the badge before it gives out its keys, so the `Peer` event comes first whatever the recorder does. It costs one or two bytes in badges that have a profile, and none in others |

The claim implies `may_send: []`, or a party with no tile could still speak. A recorder stays in the roster and in `call.parties`, so that an application that knows nothing of recorders shows a party too many, and not one too few.

A native party is taken to decode only H.264 and VP8, so a recorder would have cost two browsers their AV1. It now has no say in the codec.

## The file

These were weighed on paper, and only the last was built.

| Option | |
|---|---|
| Decode and compose as the call goes | Needs ffmpeg and cores on the recorder, loses quality, and cannot be laid out again |
| A file for each track and stay | Simple, but a visit is a dozen files to line up |
| MPEG-TS, which can add streams | Has no VP8 |
| Fragmented MP4, or ebml-go's own block writer | Wants every track before the first frame |
| Spool, and write the container at the end | A killed recorder leaves nothing that plays |
| **Matroska by ebml-go's encoder, with 100 kB of room for tracks** | Tracks and the length are filled in as it grows |

Frames are not decoded. mediacommon reads H.264's and AV1's headers. `harborline mix` composes afterwards, with ffmpeg.

- **Time** is the sender's time of capture, plus an offset for its stay. That follows the endpoint's own bound on the sender's clock, by 1 ms a second.
- **Sound has no gaps.** Silence is written for each, at 450 bytes a second, since a program that counts samples would otherwise run ahead by the length of every mute.
- **A picture follows one layer from key frame to key frame,** because a track has one decoder.
- **A killed recorder cannot say so, so the file does.** Its title ends in "(unfinished)" until the last write.

## Measured

A flash and a beep each second, found again by ffmpeg 5.1.

| | Sound is late by, ms |
|---|---|
| In virtual time: all three codecs, changes of size, layer and codec, loss, a mute of 6 s, a late party that returns, delays from 50 to 350 ms | 6.6, which is Opus's own delay |
| The same, with the sender's clock 500 ppm fast or slow for 200 s | 6.6 |
| After `mix`, at 30 frames a second | 23 |
| Chromium through a relay, 20 flashes each, on busy cores (`clients/web/test/lipsync.mjs`): AV1; H.264; VP8 | 22 to 52; -10 to 35; 10 to 46 |

The last row includes the 33 ms between the page's own pictures. Loss was measured only in virtual time: this kernel has no netem.
On a full tmpfs of 400 kB the recorder said so, and its 3.6 s decoded with no complaint.

**Recording is not free for the call.** The 13 two-party scenarios of `scenarios/calls` were run with and without a wired third party that only listens, one seed each.
The talkers' bad seconds went from 2.8% to 4.0%. Three quarters of that is `relay-fails` (0 and 2.6% to 10.5 and 15.8%, none of it frozen), so a group seems to regain its bitrate more slowly after a failover. That was not traced.

The first version lost frames in silence: an independent review stopped a recorder for 4 s, and it said only how long its file was.
The same review found 671 pictures in a file where 679 had played, after a return to an earlier layer. Both are now counted and said.

## Not done

A recorder keeps the 400 ms deadline, though it could wait for repair. Marks, messages and files are not recorded. There is no index for seeking; ffmpeg makes its own. No player but ffmpeg was tried.
