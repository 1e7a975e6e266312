# A move that failed parted a pair, and a late packet of it did so again (Z6d, Z6e)

**How it showed.** In an independent review of [making room](making-room-stalls-a-pair.md), in virtual time, with a relay that holds back the answers of the mover's handshake.
The mover went back, and the two did not meet again in 17 s (Z6d). With that mended, one of those answers, passed on 9 s later, stopped both for 5 s (Z6e).

**Found by** an independent review.

**Cause.** A run hands on only the whereabouts of peers that it has reached, so the one that went back had none, and sent nothing.
And the late answer was a good handshake of the same device in another slot. The peer took it for a move, and then kept the live run out for the 5 s that a silent one is given.

**Fix.** The whereabouts are kept with the grant to go back to. A run that was put out by another of the same stay gets back once that one has been silent for 300 ms, since only one of them can live.

**Test.** `TestALateAnswerFromASlotThatWasLeftDoesNotPutItsPartyOut` fails without either.

**Cost.** None. Such a packet still stops the two for a moment, as that relay could by dropping theirs.
