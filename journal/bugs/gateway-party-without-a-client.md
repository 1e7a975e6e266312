# A gateway's party whose client gave up left as if it had crashed (N8b)

**How it showed.** In an independent review of [slow dials](gateway-slow-dial.md). A tool gave up on its request, and the dial went on and was accepted. The party had a place in the call for the rest of 25 s, and then vanished with no report, so the call could never be reconciled.

**Found by** an independent review.

**Cause.** Only a party that had had a session hung up. Any other was taken never to have been let in.

**Fix.** A party hangs up if the cluster accepted it.

**Test.** `TestAPartyThatIsLetInAfterItsClientGaveUpHangsUp` fails without the fix.

**Cost.** None.

**Review.** An independent review read the order of leaving, and found no wait that can hang. Only a Welcome that comes in the instant between leaving and closing is still not followed by a report.
