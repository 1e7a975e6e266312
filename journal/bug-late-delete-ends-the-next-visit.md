# A DELETE that came late ended the room's next visit (G4)

**How it showed.** A backend gave up on a `DELETE`, as its coordinator was paused or cut off, and repeated it at another. It then made new tokens, and two parties talked.
The first request arrived after all, and ended their call: 7 of 7 runs.

**Found by** an independent tester of the coordinators.

**Cause.** A removal was dated as it was handled, so a `DELETE` was not safe to repeat, though the documents say to. And it was carried out though its client had gone.

**Fix.** Only the backend knows when it asked, so a `DELETE` may say that with `as_of`, and then voids no later token. One that does not say first waits 50 ms, and is dropped if its connection has ended.

**Test.** `TestADeleteThatComesLateVoidsNoTokenFromAfterItsSecond` and `TestADeleteWhoseClientHasGoneIsNotCarriedOut` fail without the fix. The tester's two cases, which name no second, now pass 6 of 6.

**Cost.** A `DELETE` without `as_of` takes 50 ms longer. It can still do harm if the end of its connection is hidden, or comes later than that: nothing then tells it from a new one.

**Review.** An independent tester found that an ending which comes late, and voids nobody, still names a new visit, so that newcomers do not meet those who talk.
A repeat could do that too, since a second that was ahead of the coordinators' was cut down to theirs. Every asking now has just the second that it names: `TestEveryAskingOfADeleteHasTheSecondThatItNames` failed before.

**Still open.** G4b: the same if no asking took effect before the next visit began (`TestAnEndingThatComesLateDoesNotSplitTheNextVisit`, marked). Each desk must work out the visit from the removals alone.
The fix to try is a mark on such a removal that names no visit. It was not built.

**Tried.** On real processes an independent tester's repeat with a second 30 s ahead split the visit before the mend and not after it, and G4b still shows. A late removal of one party did no harm, nor did a `DELETE` that was given up on at a paused or cut-off coordinator.

**Second review.** On real processes, with the backend's clock right or two minutes ahead, an independent tester repeated a dated `DELETE` at every coordinator during the next visit, before and after killing them all. Nobody was put out, and newcomers played.
