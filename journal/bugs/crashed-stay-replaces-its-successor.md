# A stay that had crashed put out its device's next, which was talking (P15)

**How it showed.** In an independent review of places, in virtual time. A device had its place from a coordinator whose date was a minute ahead, and crashed. It dialled again while that one was out of reach, and talked. When the cut healed it was ended as `replaced`.

**Found by** an independent review.

**Cause.** Of two stays on one device the later wins, by the dates of their places alone, and `replaced` is the one refusal that a party heeds while it talks.

**Fix.** A coordinator says so to a party that is talking only if it has heard the other stay in the last 2 s, or that one answers a roll. After 5 s of silence the one that talks has the name.

**Test.** `TestAStayThatCrashedDoesNotReplaceItsSuccessor` fails without it.

**Cost.** An earlier stay that still talks, and asks over 2 s after it was replaced, is told so only after a roll. That was not measured.

**Review.** An independent review found that a successor which waited alone was still ended (`TestAStayThatCrashedDoesNotReplaceASuccessorThatWaitsAlone`). It now gets the roll too, unless it has slept or a peer hears its device.
Without those exceptions, an earlier stay that came back was never ended while the later one reached no coordinator: 29 of 48 random cases. `TestAStayThatComesBackIsReplacedByASuccessorThatAnswersNoRoll` guards that.

A second review ended a successor that had slept, one that had only just met its peer, and one that was talking when a coordinator read a Hello of the crashed stay that had been held up.
All three rest on the coordinators' dates. But the device knows which it dialled later: a stay's Hellos are numbered from its clock as it dialled.
If that says that the asker is the later, it is now `replaced` only if the other stay itself answers, over 1 s into a roll. No peer's word counts.
`TestAStayThatCrashedReplacesNoSuccessorThatItsDeviceDialledLater` fails in all three ways without that.

It costs nothing while the device's clock is right. If that was set back between two dials and both stays run, the earlier is told after a roll, and the later met its peer in 2.0 s (`TestAStayIsReplacedByASuccessorWhoseClockWasSetBack`).
A coordinator that has restarted, and not heard the other stay since, calls that roll too.
To end such a successor now takes two wrong clocks at once, a coordinator's and the device's own. Nothing else then says which dial was the later. That is P15b, and `TestAStayThatCrashedReplacesNoSuccessorThoughTheDevicesClockWasSetBackToo` is marked. An independent review found that it differs from its unmarked sibling only by the device's clock, and fails in all three ways.

**Tested.** An independent review read the third change, and ran 16 real calls with right clocks, in which the earlier stay woke after its device had dialled again: as they were, after every coordinator had restarted, with no relay, and with the successor paused. No successor was ended. With a restart and a paused successor, the earlier stay was let back in until that woke, and in 3 of 3 calls a ledger was then left unconfirmed. No wrong clock was tried.
