# A report counted only 64 frozen seconds of a longer outage

CA5, found by an independent test of the SDK. A sender turned its camera on while the receiver was cut off for 90 s, and the report had 26 of those as `camera_off_seconds`.

A score keeps 64 seconds open. The first frame after the outage closed the older ones, before the channel had brought word that the pause was over.
The score now remembers how it stood before such a gap, and judges the gap again if word of a pause comes within 64 s of its end. That costs one copy of the totals.

`TestWordOfAPauseCountsTheSameThoughFramesOvertakeItAfterALongOutage` shows it.
