# A camera that was off was stored as bad seconds (E9)

**How it showed.** A muted call with its cameras off reported 1,498 bad seconds in 25 minutes, on loopback.

**Found by** the independent review of `a965b38`.

**Cause.** The receiver's score knew nothing of `CameraOff`, or of audio that was skipped.

**Fix.** While the sender says that its camera is off, and in the second in which it comes on, only its sound can be bad. Skipped audio is no loss.

**Test.** `TestACameraThatIsOffIsNotReportedAsAFreeze` is the first case, in short. `TestTurningACameraOnAgainIsNoFreezeButStayingDarkIs` fails with only the first fix.

**Cost.** None to the call. An application that writes no pictures and never calls `SetState` is still scored as frozen.

**Review.** The first fix counted a bad second each time that the camera came on. That is mended.
