# A DELETE that came late ended the room's next visit (G4)

**How it showed.** A backend gave up on a `DELETE`, as its coordinator was paused or cut off, and repeated it at another. It then made new tokens, and two parties talked.
The first request arrived after all, and ended their call: 7 of 7 runs.

**Found by** an independent review of the coordinators.

**Cause.** A removal was dated as it was handled, so a `DELETE` was not safe to repeat, though the documents say to. And it was carried out though its client had gone.

**Fix.** Only the backend knows when it asked, so a `DELETE` may say that with `as_of`, and then voids no later token. One that does not say first waits 50 ms, and is dropped if its connection has ended.

**Test.** `TestADeleteThatComesLateVoidsNoTokenFromAfterItsSecond` and `TestADeleteWhoseClientHasGoneIsNotCarriedOut` fail without the fix. The review's two cases, which name no second, now pass 6 of 6.

**Cost.** A `DELETE` without `as_of` takes 50 ms longer. It can still do harm if the end of its connection is hidden, or comes later than that: nothing then tells it from a new one.

**Review.** An independent review found that an ending which comes late, and voids nobody, still names a new visit, so that newcomers do not meet those who talk.
A repeat could do that too, since a second that was ahead of the coordinators' was cut down to theirs. Every asking now has just the second that it names: `TestEveryAskingOfADeleteHasTheSecondThatItNames` failed before.

**Still open.** G4b: the same if no asking took effect before the next visit began (`TestAnEndingThatComesLateDoesNotSplitTheNextVisit`, marked). Each desk must work out the visit from the removals alone.
A fix was built that gives a newcomer the visit of those who talk. It passed the marked test, and failed two others written for it. The newcomer was given the call key that the ended parties hold.
And a desk that does not know the talkers still gave the new visit, which no other desk could take back. A mark on such a removal, that names no visit, would leak the key likewise. What is left is to move parties that talk to a new seat and key, which they cannot do yet.

G20: a `DELETE` with no `as_of` whose client's going is hidden (`TestALateDeleteThatNamesNoSecondVoidsNoLaterToken`, marked). It is byte for byte a request that was just made to end the present visit, so a coordinator must carry out both or refuse both.
To refuse both breaks every backend that was written to the documents. The documents now show `as_of`. The Go package and the commands send no such request; the audit's clerks send it without.

**Tried.** On real processes an independent review's repeat with a second 30 s ahead split the visit before the mend and not after it, and G4b still shows. A late removal of one party did no harm, nor did a `DELETE` that was given up on at a paused or cut-off coordinator.

**Second review.** On real processes, with the backend's clock right or two minutes ahead, an independent review repeated a dated `DELETE` at every coordinator during the next visit, before and after killing them all. Nobody was put out, and newcomers played.
