# A place that never reached its party keeps a call from reconciling (A5e)

**Cause.** Whether a member had shown its place was in the leader's memory alone. A new leader could not know, so it recorded that a report was owed, and the party filed none.
The same guess was made for a party that was removed, and for one whose device dialled again at another coordinator. Nobody had noticed those two.

| Option | Result |
|---|---|
| The SDK signs its withdrawal, and that outweighs the guess (187d41c1) | Mended programs that give up in good order. A crash leaves no word. A page cannot sign: it is given its withdrawal as it dials, and its Worker may have talked before the page knows. Deleted. |
| **The log says who has shown a place** | Mends all of them. It rides in the entry that the leader already makes for signs of life, at most ten a second. Once the log has it, no withdrawal can undo it. |

A place that was never shown is an offer. One offer cannot hide any frames: whoever it talked to names it in a report, or owes a report too, or was lost in a gap, which makes the call `partial`.
So a showing that is lost with a leader, in the 200 ms before it is committed, gives no wrong answer either.

**What cannot be known.** Two parties of one call that both crash with offers may have talked to each other. Their call is not `reconciled`, as for any crash.

**Tests.** `TestACallReconcilesThoughAStayNeverLearntOfItsPlace` is unchanged, and has lost its mark. `TestOnlyAStayThatShowedItsPlaceOwesAReportWhicheverLeaderSawIt` has the four ways to end, with a place shown and not.
