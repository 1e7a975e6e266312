# The recorder kept no picture of H.264 with over 50 slices (ME3, US3, OU7)

**Found** by three independent tests.

**How it showed.** With an encoder that fits slices to packets, the file had only sound, and the recorder said that the picture was not H.264.

**Cause.** mediacommon's parsers take at most 50 units of H.264 and ten of AV1, and no AV1 with a decoder model.

**Fix.** The recorder splits both itself, and reads AV1's sequence header. A frame is already bounded by its megabyte.

**Cost.** 130 lines of parser.

**Tests.** `TestAFrameMayHaveAnyNumberOfUnits`. `TestAV1IsDescribedAsFFmpegDescribesIt` holds the parser to FFmpeg's in five formats.
