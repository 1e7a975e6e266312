# A restart of every coordinator blinded the watches by UDP for 20 s (G1)

**How it showed.** With no connection to spare for a watch, and every relay stolen, a removed party went on hearing until the other's next watch by UDP.

**Found by** an independent review of what only this journal admitted.

**Cause.** Those watches were only in memory, and nothing tells a party that a coordinator has restarted.

**Fix.** Each watch that is taken is appended to the file `watches`, which a start reads back. Two files hold the last 30 to 60 s. They are not synced, and nothing waits for them.

**Test.** `TestAWatchByUDPOutlastsARestartOfEveryCoordinator` fails without the fix. With real processes, killed and restarted just before the removal, the guest went on hearing in 3 of 3 runs without the fix, and in none of 3 with it.

**Cost.** 38 bytes for each watch: by calculation 1.3 MB a second for 600,000 parties. It was not measured. Parties' addresses are now on a coordinator's disk for a minute, or until it next runs.

**Still open.** With V1: the same 20 s after every disk is lost (`TestAWatchByUDPOutlastsTheLossOfEveryDisk`, marked), after a party's address has changed,
or after an outage of over a minute, in which it takes a new socket. Then no coordinator knows where the party is, and with every relay stolen nobody else can be trusted to tell it. So nothing can be sent to it before it next sends, and no change to the coordinators can pass that test.
A shorter period only narrows the gap: to watch every second would be 600,000 packets a second at each.

**Tried.** An independent review read the change, and found nothing. It ran no attack with watches by UDP.
