# Several tracks share one plan

**Problem.** An independent review tried to build a telehealth visit, and could not. A party had one picture and one sound, so an exam camera, a screen or a
stethoscope each took a place in the call, and the nurse heard herself.

## How to share the link

The review tried these first, with a throwaway patch, on 150 calls of the population (seed 20001) at `833328a`. Only the first party sent more.

| Beside the camera | Its time frozen | |
|---|---|---|
| Nothing | 6.3% | |
| A second camera with its own plan over the same forecast | 12.1% | Each takes the other's frames for a queue |
| **One plan, divided** | 6.3% | |
| A 100 kB slide every 5 s, queued whole | 23.2% | And 10% of the sound was lost |
| **A slide fed from its share** | 6.2% | |

So the planner is unchanged, and plans for the sum. The *lead*, which is the moving picture of highest priority that is ticking and wanted, asks for the plan before each of its frames.
`share` divides each layer by weight. The other pictures encode to their last part, and a meter holds them to it, whatever their encoders make.
Each is ordered what it would get if it used all of its share, but the others are given what it has lately left. So a still screen costs the camera almost nothing, and can start again at once.

A slide, which is any frame of a `detail` track over twice its order, leaves packet by packet as the meter allows. It gets resends and no mixes, since its deadline is lost anyway.
Ordinary frames of such a track keep their mixes: with resends alone, moving content on a lossy link would always be late, and so never be shown. That is by reasoning, and was not tried.

As built, on 100 calls that nothing was tuned on. Each row is one run, since the simulator repeats exactly:

    HARBORLINE_LONG=1 go test ./internal/proving/promises -v -run CameraFreezesNoMore -track-calls 100 -track-seed 20001

| Beside the camera | Its time frozen | Sound lost | Its kbit/s | The other's kbit/s | The other's bad seconds |
|---|---|---|---|---|---|
| Nothing | 4.21% | 3.14% | 1,214 | | |
| A second camera | 4.28% | 3.33% | 616 | 586 | 18.1%, with its pauses for lack of room |
| Slides | 4.42% | 3.43% | 995 | 160 | 24.8% |
| A second sound | 5.13% | 3.87% | 1,182 | 30 | 6.5% |

A second sound costs more than a second camera, because it never gives way. It is taken off the pictures' sum, but the planner's own allowance for sound is still a constant.
Two equal cameras that tick at the same instant got 1,374 kbit/s of a steady 2,000, where one gets 1,661, and two that tick 16 ms apart, one held to 200, got 1,651. That was not traced.

## State, not negotiation

The design had a record for each change of a track or a want. Instead the whole list of tracks rides in the state record, and all wants in one other, so a channel that starts again needs no repair.
A name keeps its number and its count of frames for the stay, and a goodbye carries the names, so a ledger settles even if no announcement arrived.
An unwanted frame is lost as a muted one is, so wants never touch settlement. An application that never asked for a track gets no `Lost` for it, or today's would count them as the camera's.

A call with no other track sends the same bytes as before: the records of 14 scenarios were the same, byte for byte.

## What the checks found

`TestEveryTrackIsAccountedForWhateverHappens` gives random calls with faults up to three tracks a party, which start late, pause, close and come back, and which are wanted for part of the time.
In the first 500 calls no track broke order, the deadline or a ledger. Seven had a track's score off by more than a second:

- In three, a pause was told of only after an outage, when the track was no longer wanted, and was ignored. Wants and pauses had shared one interval. They now have one each.
  The wrong guess was that the channel had started again and lost the word. A resend for that was written, its test passed without it, and it was dropped.
- In two, the checker took a silence of under a second for a pause. In two, a party was cut off or stopped until the end, and the receiver could not have known.

After that, 500 fresh calls had no finding (`-track-calls 250 -track-seed 7001`).

An earlier run showed that a source which came back while the plan had no room for it stayed "paused", which hid the freeze. That was so for the camera too.

`Member.Tracks` is a method. As a field it made members incomparable, and broke one of our own tests as it would have users' programs.

## Left open

- A slide is sent again whole when its receiver is moved to another layer.
- For 1.8 s after a failover, a group's pictures are held to a tenth of the path, so on a thin one a second camera resumes later than the first.
- A gateway passes on only the camera and the microphone. In a page, a second picture is not lined up with the voice.
