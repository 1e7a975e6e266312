# A drain never ended while a party of a group slept (R9b, R9c)

**How it showed.** In the play `rolling`, seed 75695, one party of a call of four is stopped for five minutes. All three drains of that call's relay lasted their whole grace of 60 s.
The relay then stopped under the call, and two pictures froze for 202 and 209 ms, which breaks C18. A failover that is a little quicker passes that check, so earlier runs did.

**Cause.** The only path to the sleeper was by the old relay. It stayed in use, which kept the seat, and since one upload serves all who are at a relay, it kept most of the others' media there too.

**Fix.** Once a group has stopped searching for a party, which takes 5 s, and has another home, it lists no path to that party by a relay that drains.

**Test.** `TestADrainMovesAGroupOneOfWhichSleeps`, which an independent review wrote, has lost its mark. `TestASleeperFindsItsGroupAfterADrainHasMovedIt` wakes each party after 3 to 20 s, and asks for its pictures back within 1.5 s.

**Cost.** A party that can hear but not be heard stops hearing when the others leave, and not only when the relay stops.

**Still open (R9c).** A sleeper wakes at the relay that was left, and has to search. With uplinks of 600 kbit/s, after 20 s asleep, its picture took 1.5 to 1.8 s in 8 of 120 placebos, and never over 1 s with no drain. `TestASleeperFindsItsGroupWhateverChanceDoes` runs that case of the second test under placebos, and is marked. The case itself passes, and has no mark.
The others follow it back if it leads, and then send by both relays. Four ways to keep them from that were tried: leaving no address at a relay that drains, ignoring an invitation to it, taking no seat there, and not copying an order that begins with it.
Alone and together they left 5 or more of the 120 late, so none was kept. With all four the sleeper is seated with the others in 0.2 s, but no path opens for a second more, which was not traced.
