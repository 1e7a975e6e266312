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

As built, at `f41f3d3e`, on 150 calls that nothing was tuned on. Each row is one run, since the simulator repeats exactly:

    HARBORLINE_LONG=1 go test ./internal/proving/promises -v -run CameraFreezesNoMore -track-calls 150 -track-seed 30001

| Beside the camera | Its time frozen | Sound lost | Its kbit/s | The other's kbit/s | The other's bad seconds |
|---|---|---|---|---|---|
| Nothing | 4.00% | 3.18% | 1,263 | | |
| A second camera | 3.94% | 3.15% | 641 | 612 | 16.5%, with its pauses for lack of room |
| Slides | 4.10% | 3.28% | 1,046 | 168 | 21.9% |
| A second sound | 4.71% | 3.64% | 1,226 | 30 | 5.4% |

The first version, on 100 other calls (seed 20001), added 0.07, 0.21 and 0.92 points.

A second sound costs more than a second camera, because it never gives way. It is taken off the pictures' sum, but the planner's own allowance for sound is still a constant.
Two equal cameras that tick at the same instant got 1,374 kbit/s of a steady 2,000, where one gets 1,661, and two that tick 16 ms apart, one held to 200, got 1,651. That was not traced.

## After a failover

An independent audit, with real processes, found that a group's screen and second camera stopped for 1.7 to 2.7 s after a relay failed. A group is then held to the floor for 1.8 s, and the lead took all of that.
Now the hold allows the floor for each moving picture that had room just before, and a detailed picture always has 20 kbit/s. The two were not measured apart.
In `TestAGroupsOtherPicturesResumeWithItsCameras` with 60 calls, 204 of 240 such pictures stopped for over 1.5 s before, and none after.
In 150 random calls with a relay fault, no camera or microphone was late: alone, beside a second camera, or beside slides.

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
- A gateway passes on only the camera and the microphone. In a page, a second picture is not lined up with the voice.
