# A report missed broken sound, and gave its guesses as facts (K26, K29, DE10, KF2, KF4, PF1, PF2)

**Found** by our own comparison of reports with the simulator's truth, and by an independent test of devices.

| How it showed | Cause | Fix |
|---|---|---|
| Sound that a held-up sender never captured was not broken. | Gaps were counted by frame numbers, which such a sender does not skip. | They go by the times of capture, where those are 120 ms or more ahead of the numbers: no packet lasts so long, and less breaks no second. A gateway's must be 300 ms ahead, since it counts a silence late. Frames that then come with one stamp are taken off again, which an independent reader found missing. Only half a second of them is, or a backlog would hide a silence of 1.5 s (KF4, from an independent test). |
| `explain` said nothing of a dead camera. | A source that gives nothing is a pause, as that of a party with no camera must be. | It gives those seconds, and says that the camera may have failed. |
| A dead encoder counted as a camera that was off. | The same. | An application that has said that its camera is on, and asks for orders, has a picture. Its seconds are then frozen, by the sender's processor. A page always says. At first that held only once the camera had given a frame, so an encoder that failed from the start, or before the camera was turned off and on, was missed (KF2, from an independent test). |
| A page whose camera ended counted it as off, with no bad second. | The others must be shown a camera that is off, and one word served for that and for the score. | The page also tells its endpoint that the camera has failed, if the track's `ended` came while it was being sent. That declares no pause, so the seconds are frozen, by its `device`, until it has another track. `setVideo(null)` does not end that, since `Input` gives null at once. |
| A page that could not decode blamed its processor. | Every frame that was not played counted as dropped. | An undecodable one does not. |
| `explain` stated causes, of which 7 in 100 are wrong. | [They are inferences](../causes.md). | It says "probably". |

An independent test of that found two faults. A recorder took the failed camera to be on, and exited with 1 for lacking it (PF1): the attendance now goes by the party's state too. And a clip that played to its end passed for a camera (PF2): only a track of a real device can now fail.

**What is left.** A native screen's failed encoder counts as off, since a screen that is still may give nothing too (a case of `TestAnEncoderThatGivesNothingIsNoCameraThatIsOff` that is expected to fail). An application that never calls `SetState` turns its camera off by writing empty ticks, which is all that a dead one does (`TestAnUnpluggedCameraDoesNotCountAgainstTheNetwork`).
Nor does a gateway know whether its tool was held up or silent for 200 ms.

**Still open (K29).** A sender's downlink can be taken for its uplink. We tried `084ab1fd` again, in which a sender blames its downlink when a probe leaves promptly and takes a second to return. It passes the test below, and agrees as often with the simulator's harm (96.2% of seconds in 60 calls).
But in 300 calls from seed 2000 it changed the cause of 88 seconds. Played again with that sender's downlink clean, 26 of those were still bad, and with its uplink clean only 6. So it is more often wrong than what it replaces, and was not kept.
In the other 56, to mend either link was enough, so no one cause is the true one.

**Cost.** An application that declares its camera on, asks for orders and then writes nothing has frozen seconds that it did not have. So has somebody who pulls out a camera to turn it off.

**Tests.** `TestSoundIsBrokenWhileItsSenderIsHeldUp`, `TestAnEncoderThatGivesNothingIsNoCameraThatIsOff`, `TestOnlyFramesThatWereLateAreBlamedOnTheReceiversProcessor`, `ExampleExplain`, "a camera that is unplugged counts as frozen" and its kin in `devices.test.mjs`, and `TestASendersDownlinkIsNotTakenForItsUplink`, which is expected to fail.

**KF2's fix was undone** (`6b4d34d2`). An independent test of it saw an application with no camera scored as frozen for every second after it said that it was muted, which the manual allows.
That gives the same calls as an encoder that fails from the start, and is the commoner. `TestAnApplicationWithNoCameraIsNotFrozenForSayingThatItIsMuted` holds it, and KF2's two cases are marked as K26.
