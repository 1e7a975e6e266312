# A long mute lost verdicts, and held up `Read` (E3, M3)

**How it showed.** After a mute of 25 minutes, a listener got 76,665 of 119,760 verdicts and no word of the rest. `Read` returned up to 94 ms after it had checked the deadline.

**Found by** the independent review of `a965b38`.

**Cause.** Skipped ticks are all ruled on at the next frame, one event each, and that was done between the check and the hand-over. The queue of events dropped its oldest.

**Fix.** `Poll` rules on any gap of over 64 frames, and `Read` leaves that stream until it has. The queue keeps a run of `Lost` as one entry. Frames cannot be held back for a listener,
so a queue that is full all the same puts an `Overflow` in place of what it drops, with the count of events and of verdicts. It spares messages, and 1,024 of the rare events such as `Peer` and `Settled`.

**Test.** `TestAListenerThatIsSecondsBehindMissesNoVerdictAndNoMessage` and `TestReadDoesNoLongWorkBetweenTheCheckAndTheHandOver` are the first cases, in short.
`TestAListenerThatIsFarBehindMissesNoMessageAndIsToldOfTheRest` fails without the last part. `TestEventsThatNobodyHearsDoNotPileUp` was changed: it now wants the `Overflow` first, and then all that it wanted before.

**Cost.** One new event. Nothing that is sent changes.

**Review.** Verdicts that do not come in runs still overflowed the first fix in silence, and took messages with them. So did a listener that began late. Both are mended.
