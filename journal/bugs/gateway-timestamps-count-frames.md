# A WHEP tool's timestamps counted frames, and not time (ME9, US7)

**Found** by independent tests of media, and of ordinary surroundings.

**How it showed.** A change to a screen put the picture 10 s before its sound. A redial took its whole absence out, and 60 pictures a second ran at half speed.

**Cause.** Each frame's number added a fixed step, and a new stay or track added one.

**Fix.** Both tracks are stamped with the time of capture, by one clock. Unbroken sound goes by its packets' lengths while that is within 60 ms, so that jitter makes no clicks.

`/status` also says, in `unfit`, if a tool sends over 30 pictures a second, or Opus in frames other than 20 ms (`TestTheStatusWarnsOfAToolsPace`).

**Cost.** None known.

**Test.** `TestAWatchersTimestampsFollowTheTimeOfCapture`.
