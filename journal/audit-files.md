# An independent review of files, recording, causes and names

The review wrote none of that code. The machine's load was 70 to 210 throughout, so only a run with no stalls says anything of time.

## What is promised, and how it was tried

| Promise | Tried | Found |
|---|---|---|
| A file arrives whole and once, or both ends are told why not | The new play `files`: 0 bytes to just over the window, hurried, slowly read, refused and cancelled at either end | Nothing in 1,777 ends of files, and 70 MB |
| A party is told before a recorder has its keys | The same play. One recorder sleeps for 4 s and 22 s, and is killed | Nothing. A frame that was captured up to 400 ms before the telling can still be recorded |
| The recording has what arrived, in step, and plays after a kill | FFmpeg's list of 51,242 frames, against the captures and the ledgers | **Two silent losses**, below |
| A cap holds over TCP | `limits` now has two parties with only TCP, and its links count TCP too | At most 101% of a cap, and `Stats` within 5%. **At 300 kbit/s over TCP, 3 of 12 failovers took 1.8 to 2.8 s** to be steady, with no stall |
| A party may have any sign-in id | 22 names such as `a/b`, `a%2Fb`, `a/../b`, `-x` and 255 slashes, filed, read and searched for on three coordinators. Of four look-alikes in a call, two were removed | Nothing |
| Older disks open | Three coordinators of ac4ebfca were given reports, places, a removal and an ending, killed, and started as today's | The same listing on each, and both tokens stayed void. 833328a's disks were left to their test |
| A report's seconds and causes are true | N1 in each play, and reading | **Two wrong answers**, below |
| A mark names its very picture; a removal outlasts its token; the relay's own GCM | Only read | Nothing |

## What it found

- **An outage was reported as a camera that was off.** [Mended](bugs/camera-off-through-an-outage.md). Only starved processes showed it, so a busy machine was of use.
- **A sender's short trouble erased a known cause.** The part of an `uplink` or `downlink` spell before it became `unknown`. Mended.
- **A recorder did not say what it lacked:** frames that the network lost, and those between a change of layer and the next key frame (8 of 679 that it had played). It now says how much.
- **`events.lost` came with no disk lost** (A5f), in both runs of `doors`. Two coordinators that restart 1.5 s before the third found a new history. If that happened again before the first was settled, its gap could never close. Mended, though no play has run since.
- A test of a lost webhook could have failed by luck, since it dropped only the first copy. Mended.

## The breaches in `doors`

That play kills most coordinators every 3 to 8 s, so on busy cores the roster is seldom open. An earlier run broke N1, C7 and C10, and its record was gone. These are from two more with its seed.

| Breach | What the record shows | Real? |
|---|---|---|
| C10: turned away | All three had never had a place. They waited 13 to 27 s beside later diallers, who got the places when the roster opened. | No. Nobody promises the order of dialling. |
| N1: bad seconds left out | In both calls, the sender was a sleeper whose place had gone to a fifth party. The receivers never met it, and rightly had no stream. | No. "From when both had dialled" needs both to get a place. |
| C7: no resuming | The six that were read are those same sleepers, who were not told for 9 s that they had lost their places. The coordinators were killed twice meanwhile, and processes stalled for up to 7.5 s. | A wait, and [a known limit](waits.md). |

The checker still fails them all, and now names the circumstances of the first two. `doors` has had no run on quiet cores.

## Runs

| Play | Seed | Stalls | Broken |
|---|---|---|---|
| `files` | 1 | 4,856 | N1 and the recorder's ledger, above; three more of those were the checker's, which forgot the frames that play while the file closes. Many limits of time |
| `files` | 2 | 0 | Nothing |
| `limits` | 2 | 0 | C6, above. With six tracks under 500 kbit/s, a screen stood still for over 1.5 s twelve times, and a second picture for as long as 12 s |
| `doors` | 4711 | 5,130 | C10, A5f and limits of time. 62 reports were still in outboxes when the rig's minute for them ended |
| `doors` | 4711 | 2,006 | The above, and ledgers and messages that hurried hang-ups left. Four leaves came again as `filed`. The shell that started it hung up on 13 stopped parties |
| `evictions`, `disks` | 3 | | Nothing |
| `history`, `relays` | 3 | 3,692 and 5,660 | Limits of time, and four streams' messages that had not arrived. N1 showed that the camera's first fix was not enough |
| `relays`, on one core, after the second fix | 3 | 7,058 | Limits of time. None of 144 checks of N1 |
