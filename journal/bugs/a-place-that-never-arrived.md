# A place that never reached its party keeps a call from reconciling (A5e)

**Cause.** A new leader cannot know whether a silent member ever took its place, so it records that a report is owed. The party files none. Its withdrawal could not undo that, since a copy of the token could send one for a stay that had talked and crashed.

**Fix.** The SDK signs its withdrawal with the stay's key. The coordinator stores that beside the stay, if it had a place, and it outweighs the leader's guess. This gives a stay no new power: it could sign an empty report.

**Test.** `TestACallReconcilesOnceAStayHasSignedThatItHadNoPlace`.

**What failed.** The first draft signed in browsers too. But a page is given its withdrawal as it dials, and sends it if it closes before its Worker has said that it is in. The Worker may have talked by then, so the signed word could be false.

**Still open** for browsers, with the first test unchanged and marked. A party that crashes, or gives up while the store has no majority, leaves no word either.
