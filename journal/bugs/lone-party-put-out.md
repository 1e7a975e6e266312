# A desk that has lost its disk puts out a party that waits alone (P2)

**How it showed.** An unexpired token for the same name showed an old place to a desk that had lost its disk, or that the party could not reach. The party was told `replaced`: 10 of 10 each.

**Found by** the independent review of `a965b38`.

**Cause.** A party that was not talking obeyed any one refusal.

**Fix.** It goes by what it hears itself, as one that talks does. A place is rightly lost only by 5 s of silence. So a party that relays have answered for 5 s, with no such break, ignores a refusal and is told `Apart`.
It still takes another slot if it is offered one. No vote and no quorum is needed.

**Test.** `TestAnOldPlaceForItsNameDoesNotPutOutALonePartyAtADeskThatDoesNotKnowIt` failed, and passes. `TestAPartyThatWaitsAloneIsNotPutOutThoughTheDesksLoseTheirDisks` has 26 lying places, and wipes a desk about every second, on 30 seeds.

**Cost.** Two devices that each held one name for 5 s, at desks that could not tell of each other, both stay until one hangs up. So does a fifth party. Each is told `Apart`, and asks the desk that refuses it four times a second.

**What failed.** At first a party that had hung up stood its ground too, and kept its successor from the relay: 2 of 400 seeds of `TestAtRandomNobodyIsLeftOutInSilence`.

**Review.** An independent review [put out a party that waits](waiting-party-put-out.md) in two more ways, which are mended.

**Still open.** In its first 5 s (7, if a roll is being called), and after an outage of 5 s, a party does give way. That is how a second device is refused, and how a name comes free.
