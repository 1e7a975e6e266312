# A talker lost its place in a roll that never reached it (CR1, CR11)

**Found by** an independent test of the core.

**How it showed.** A second device put a talker out while 1,100 other parties were redialling (CR1), or while the leader alone was cut off from the talker's relays (CR11).

**Cause.** Silence was counted where nobody had listened. Rolls shared a bound of 1,024 with all other summonses, and one that found no room was timed all the same. And the leader took a relay that it could not hear for dead.

**Fix.** Rolls have room of their own, and one that finds none begins again. Each coordinator tells the leader which relays it hears, and their word shortens a roll only if all agree.

**Test.** `TestNobodyLosesItsPlaceInARollThatThereWasNoRoomToCall` and `TestALeaderThatHearsOnlySomeRelaysDoesNotTakeTheirSilenceForAll`.

**Cost.** Relays may be sent twice as many summonses. Past 1,024 rolls at once, a newcomer waits its turn. While the coordinators hear different relays, a name that has long been silent takes the full 5 s to be free.

**The rest of CR1.** Any other summons that found no room was dropped, so news of a join or a leave waited for the next check-in. Up to 100,000 now wait their turn: `TestEveryCallIsToldOfAJoinThoughTooManyAreAtOnce`.
