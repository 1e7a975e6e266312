# A recording lacked pictures that had reached the recorder (K16)

**Found** by the audit's play `files`: 5 of 2,063, and 8 of 679.

**Cause.** A sender moved the recorder back to an earlier layer with a frame that leant on that layer's references. A stream in the file has one decoder, so the recorder dropped frames until a key frame came.

**Fix.** A sender orders a key frame whenever a party with a recorder's token is given another layer than that of its last one.

**Cost.** That key frame, for all who share the layer. An older sender, or an encoder that is slow to obey, still leaves a gap, which the recorder counts.

**Test.** `TestAReceiverWithOneDecoderChangesLayersOnlyAtKeyFrames`.
