# Sound alone stayed on a free network that was too slow for it

VX1, found by an independent test of [the fix that keeps sound off a metered network](capped-call-stays-metered.md#sound-alone-under-jitter), which caused it. With Wi-Fi of 400 to 700 ms one way beside a good metered cell, 14 to 59% of the sound played.

**Cause.** A free path was said to serve by its loss, queue and rate. Its length was not asked.

**Fix.** It must also take under half of the deadline. Otherwise the planner weighs it as it does for a picture. With real processes, all the sound played in five calls of five, and a near Wi-Fi still kept the cell at 7 kbit/s.

**Cost.** Sound on a jittery free path of over 200 ms may again go by the metered one.

**Test.** `TestSoundAloneLeavesAFreeNetworkThatIsTooSlowForIt` fails without it.
