# The gateway refused a tool that stopped and started again (H2)

**How it showed.** A tool ended its session and offered again with the same token. It got 409 for 1.5 s, or for 19 s if its peer was out of reach.
In the same run, a peer's report had every second of a gateway's party as bad, since that sent no video. A page would have waited for its picture for ever.

**Found by** an independent review of the clients.

**Cause.** The token stayed with the party that was hanging up. And the gateway never told the others its party's state.

**Fix.** An offer waits up to 2 s for that hang-up, so that its ledgers are agreed, and then dials afresh. The old party counts towards the gateway's limit until it has gone.
A party is muted, or has its camera off, while no WHIP session offers that stream.

**Test.** `TestAToolThatStopsCanStartAgainWhileItsPartyHangsUp` and `TestPeersAreToldWhatAGatewaysPartyDoesNotSend` fail without the fixes. In the first case the offer was taken after 1.3 and 2.1 s, and no second was bad.

**Cost.** None.

**Review.** An independent review read the fix, and restarted a tool 24 times on real processes, also with its peer or two coordinators paused: each offer was taken, and the calls reconciled. A page was told the right state through six changes. But with the `DELETE` and the new offer in flight together, 3 of 16 offers got 409, and only a second was taken.

Such an offer now dials afresh (`TestAToolCanStartAgainThoughItsStopOvertakesItsOffer`), and 16 of 16 were then taken.

Another independent review read that, and had 16 of 16 such offers taken on real processes. The call reconciled.
