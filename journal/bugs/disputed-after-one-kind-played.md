# A party met just after a hang-up was disputed if only its sound or its picture had played (L4)

**How it showed.** c crashed and dialled again. b hung up, met c 397 ms later, and played one picture. b then called 17 frames of c's sound lost, where c said that it was owed 6. The account was `disputed`.

**Found by** an independent review, in one of 574 simulated endings with faults.

**Cause.** After a rejoin, verdicts start at the meeting until the sender says where they should. A sender cuts each kind at the hang-up, unless the receiver has ruled on later frames of that kind.
A receiver that met it only after hanging up must therefore not call the frames before the meeting lost. It knew that, but only if it had ruled on nothing of either kind.

**Fix.** It decides for each kind. One with no verdict only moves its start back (`Receiver.Rewind`), and the sender's tally says where it ends.

**Test.** `TestAPartyMetAfterAHangUpIsOwedNothingMoreOfAKindThatNeverPlayed` holds the answer back once a frame has played. Six of its eight calls fail without the fix.
It was seen only in virtual time, and was not tried on real processes.

**Cost.** None. No packet changes.

**Review.** An independent review ran 20 calls on real processes, with 5% loss, in which one party crashed and dialled again just before the other hung up. Only the crashed stay's accounts were not agreed. The very case was not forced.
