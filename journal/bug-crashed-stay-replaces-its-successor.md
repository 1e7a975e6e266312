# A stay that had crashed put out its device's next, which was talking (P15)

**How it showed.** In an independent review of places, in virtual time. A device had its place from a coordinator whose date was a minute ahead, and crashed. It dialled again while that one was out of reach, and talked. When the cut healed it was ended as `replaced`.

**Cause.** Of two stays on one device the later wins, by the dates of their places alone, and `replaced` is the one refusal that a party heeds while it talks.

**Fix.** A coordinator says so to a party that is talking only if it has heard the other stay in the last 2 s, or that one answers a roll. After 5 s of silence the one that talks has the name.

**Test.** `TestAStayThatCrashedDoesNotReplaceItsSuccessor` fails without it.

**Cost.** An earlier stay that still talks, and asks over 2 s after it was replaced, is told so only after a roll. That was not measured.

**Review.** An independent review found that a successor which waited alone was still ended (`TestAStayThatCrashedDoesNotReplaceASuccessorThatWaitsAlone`). It now gets the roll too, unless it has slept or a peer hears its device.
Without those exceptions, an earlier stay that came back was never ended while the later one reached no coordinator: 29 of 48 random cases. `TestAStayThatComesBackIsReplacedByASuccessorThatAnswersNoRoll` guards that.
So a successor can still be ended if it slept, or in the 2 s between meeting a peer and talking. This second change has had no review.
