# A drain never ended while a party of a group slept (R9b, R9c)

**How it showed.** In the play `rolling`, seed 75695, one party of a call of four is stopped for five minutes. All three drains of that call's relay lasted their whole grace of 60 s.
The relay then stopped under the call, and two pictures froze for 202 and 209 ms, which breaks C18. A failover that is a little quicker passes that check, so earlier runs did.

**Found by** the outside check, with real processes.

**Cause.** The only path to the sleeper was by the old relay. It stayed in use, which kept the seat, and since one upload serves all who are at a relay, it kept most of the others' media there too.

**Fix.** Once a group has stopped searching for a party, which takes 5 s, and has another home, it lists no path to that party by a relay that drains.

**Test.** `TestADrainMovesAGroupOneOfWhichSleeps`, which an independent review wrote, has lost its mark. `TestASleeperFindsItsGroupAfterADrainHasMovedIt` wakes each party after 3 to 20 s, and asks for its pictures back within 1.5 s.

**Cost.** A party that can hear but not be heard stops hearing when the others leave, and not only when the relay stops.

**How R9c showed.** With uplinks of 600 kbit/s, after 20 s asleep, the sleeper's picture took 1.5 to 1.8 s in 10 of 120 placebos, and never over 1 s with no drain.

**Its cause.** Not the search, which takes 0.2 s. The sleeper echoed a time that it had got before its sleep, and its peer took that for [a deep queue](sleep-taken-for-a-queue.md).
The peer then let one packet through each half second, its own time among them, and so was slow to learn better.

**Its fix.** For 3 s after a sleep, a party echoes no time that was sent over 1.5 s before it woke. Nor does it take the echo of a time from before its own sleep for a queue.

**Its test.** `TestASleeperFindsItsGroupWhateverChanceDoes` has lost its mark. Of 300 placebos none is late, the slowest takes 0.74 s, and the mean is 0.25 s where it was 0.69.

**Its cost.** A real queue is seen later after a sleep. That was not measured.

**What failed.** Four ways to keep the others from following the sleeper back to the relay that drains: leaving no address there, ignoring an invitation to it, taking no seat there, and not copying an order that begins with it.
Alone and together they left 5 or more of 120 late, and none was kept.
