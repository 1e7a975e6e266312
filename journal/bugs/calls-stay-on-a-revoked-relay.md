# Calls stayed on a revoked relay, and moved to it (J5)

**How it showed.** With real processes, a relay was revoked and went on running, as it would for a thief. Its call stayed, and when another relay was drained 20 s later, two more moved to it.

**Found by** an independent review of operations.

**Cause.** Revoking only took a relay off the list. A party never forgets one, and was never told.

**Fix.** Each Welcome names the revoked relays. A party then counts them as barred, which its peers hear too, and a call leaves one as it would a relay that drains.

**Test.** `TestACallLeavesARevokedRelayAtItsNextCheckIn`. In the review's case with real processes, but a wait of 310 s, every call had left with no gap over 0.1 s, and the drain sent none back.

**Cost.** Each Welcome is longer by those ids.

**Still open.** A calm call says Hello only every five minutes, so the review's case, which waits 20 s, still shows. `TestACallLeavesARevokedRelayAtOnce` is marked. The watch for removals could carry the news, but would then wake every party in the fleet at once. That was not built.

**Tested.** An independent review read the fix, and ran 8 real calls on a relay that was revoked, with newcomers and then a cut of 4 s. Where another relay ran, all four left the revoked one and stayed away. Where none did, all four played on, and left once one came. One stream over TLS took 2 s to return after the cut.
