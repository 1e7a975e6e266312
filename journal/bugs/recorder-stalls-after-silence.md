# After a long silence the recorder lost the first words (ME4)

**Found** by an independent test of media.

**How it showed.** After 22 minutes with everybody muted, the file had a gap of 1 to 10 s just as speech resumed.

**Cause.** Nothing was written while nobody sent. The first word then queued all the silence, which was sorted again for each 5 s of it, in the loop that reads frames.

**Fix.** Silence is written as time passes, and what follows the last frame is cut off when the file is finished.
Making it in the writer's goroutine was not built: hours of it would still have filled that queue.

**Cost.** A killed recorder's file may end in silence.

**Test.** `TestALongSilenceIsWrittenAsItPassesAndLeftOffTheEnd`.
