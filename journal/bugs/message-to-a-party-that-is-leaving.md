# A message to a party that was leaving was dropped in silence (W21)

**How it showed.** A page lists a party until its ledgers are written, half a second or more after its Leave was heard. What `send` took in that time went to nobody, and raised no `undelivered`. In the test that was 28 messages of 50.

**Found by** an independent review of the clients, as a lead.

**Cause.** `Send` goes by the roster, which drops a party as its Leave is heard. The application is told only later.

**Fix.** In between, each message raises `Undelivered` for that party.

**Test.** `TestAMessageForAPartyThatIsLeavingComesOrIsSaidNotTo` fails without the fix.

**Cost.** None. No packet changes.

**Review.** An independent review read the fix, and had a page send 50 messages a second while another of three left, in six calls on real processes; in three the name came back at once. As many came or were said not to as were sent while it was listed, to within one, and the third party had all in order.
