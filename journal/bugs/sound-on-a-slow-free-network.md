# Sound alone stayed on a free network that was too slow for it

VX1, found by an independent test of [the fix that keeps sound off a metered network](capped-call-stays-metered.md#sound-alone-under-jitter), which caused it. With Wi-Fi of 400 to 700 ms one way beside a good metered cell, 14 to 59% of the sound played.

**Cause.** A free path was said to serve by its loss, queue and rate. Its length was not asked.

**Fix.** It must also take under half of the deadline. Otherwise the planner weighs it as it does for a picture. With real processes, all the sound played in five calls of five, and a near Wi-Fi still kept the cell at 7 kbit/s.

**Cost.** Sound on a jittery free path of over 200 ms may again go by the metered one.

**Test.** `TestSoundAloneLeavesAFreeNetworkThatIsTooSlowForIt` fails without it.

## When the delay jumps (CF1)

Another independent test let a Wi-Fi's delay jump to 450 ms. Sound left it, went back, and stopped for up to 5.9 s.

**Cause.** The Wi-Fi has a direct path and a relayed one. Whichever was idle went on looking well, and so put its toll on the metered network. A step in delay takes about 4 s to show as a path's length.

**Fix.** For 10 s after any free path has shown a wait of 0.2 s, the planner weighs the networks as it does for a picture. With the test's own script, 0 of 24 real streams stopped for over 1.5 s, for 8, and the longest gap was 0.42 s.
A toll on the free paths meanwhile gained little more: 15 frames lost for 19, from 65, with a wait of 5 s.

**Cost.** After such a wait, sound may use the metered network for 10 s, and about 90 kB each way.

**Test.** `TestSoundAloneStaysOffAFreeNetworkThatHasTurnedSlow` loses 9% of its sound, and 25% without the fix.

**That fix caused NF3,** which another independent test found. A queue on the peer's downlink counted too, and half of the sound went by 4G beside a perfect Wi-Fi. A leg that a metered path also crosses is now left out.
Real calls send 7 to 9 kbit/s by 4G, for 33 to 39. `TestSoundAloneKeepsOffAMeteredNetworkThoughThePeersDownlinkDips` fails without that. A direct path is one leg, so there the two queues still cannot be told apart.

**Still open (WF1).** An independent test showed that: with dips at the peer, 4 direct calls of 4 sent 47 to 66 kbit/s by 4G, for 10 to 16 before the fix for CF1. No mend was tried. `TestSoundAloneKeepsOffAMeteredNetworkThoughADirectPeersDownlinkDips` is marked.
