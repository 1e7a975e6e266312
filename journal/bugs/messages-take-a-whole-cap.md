# Under a cap, marks or messages stopped the picture

CA3, found by an independent test of the SDK and relays. Under a cap of 300 kbit/s, 33 of 450 pictures played while the other party drew, and 1 while it sent messages.

**Cause.** A pair's channel sends a segment for each round trip, ahead of media. A thin link lengthens the round trip and so holds it back. A cap does not.

**Fix.** Under a cap, ours or the receiver's, the channel has a tenth of it, and at least 1.5 kB a second. Keys, state and the last messages of a hang-up are not held back. At first only keys were spared, and an independent test of the fix found a mute waiting 2 s behind one message (PA3; `TestAChangeOfStateDoesNotWaitBehindRationedMessages`).

**Cost.** Messages move at 3.7 kB a second under that cap, even if no picture is sent. With real processes, 382 and 390 of 450 pictures now play, with all the sound and no gap over 0.1 s.

**Test.** `TestMarksAndMessagesLeaveRoomForMediaUnderACap`. Without the fix the picture has 1 kbit/s.
