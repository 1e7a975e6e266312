# A party that files its report early stays in its call unlisted (S24, open)

**How it shows.** A changed client files its stay's report and goes on talking. The backend gets `party.left`, and `/v1/live` leaves it out. Its peer is not told that it has left, and a `DELETE` still puts it out at once. Seen with real processes.

**Found by** an independent review of the coordinators, by reading.

**Cause.** A stored report counts as the end of its stay, since every desk may have missed the last Hello. That is the party's own word, and nothing holds it to it.

**Not tried.** To refuse its later Hellos would not do, as it need send none. Its peers would have to be summoned, and drop a stay that has filed, as they drop a removed one. That is a change of protocol, and must spare the honest party whose ledgers are still being settled.

**Test.** `TestAPartyThatFilesItsReportAndTalksOnIsListed`, marked.
