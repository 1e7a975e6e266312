# Desks that keep restarting free no slot (P5)

**How it showed.** In the play `doors`, seed 638201, 6 newcomers waited about 15 s for a sleeper's place, and were refused when it woke. With half of a roll kept on disk, 1 still was.

**Found by** the outside check, with real processes.

**Cause.** A roll counted only unbroken silence: 5 s, and then 2.5 s twice. And none was called for about 2.5 s after a restart, while the coordinator copied the removals.

**Fix.** Each whole second of it is kept on disk. A restarted desk adds them up, and calls the roll for at least a second more. It calls it even for a party that it cannot answer yet.

**Test.** `TestASlotComesFreeThoughNoDeskStaysUpForLong` and `TestARollIsCalledWhileACoordinatorCopiesTheRemovals` fail without it, and `TestASlotComesFreeThoughTheDesksKeepRestarting` checks that a party which is there keeps its slot.
With only the seconds kept, two reruns of that seed turned 1 away. With both parts, one rerun turned nobody away.

**Cost.** A roll writes about five lines to the file of places, where it wrote one.

**Review.** An independent review found that the early roll woke no Hello that was being held. A party that waited in one, and that no relay's summons reached, was never asked, and the coordinator gave its name to a second device.
The roll now wakes them, as any other does: `TestARollThatIsCalledEarlyAsksThoseWhoseHellosAreHeld` fails without that.
Another ran 500 random rolls at one coordinator, with up to 12 other devices asking, the removals copied at any moment, and the holder up to 1 s slow to answer. The holder was never put out, and no other device was let in.

**Still open.** A desk that is never up for a whole second counts nothing, and one that never gets the removals admits no earlier token.
