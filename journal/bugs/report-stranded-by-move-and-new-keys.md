# A waiting report was stranded by new addresses and new keys together

PR4, found by an independent test of procedures. The outbox knew a cluster's last URL by its pin, and an address's last pin. With both changed, a letter led to neither.

After 3 s, a letter is also offered at every other address that the device has dialled, trusting only the letter's own pin. So nothing but a handshake goes to a stranger. The cost is those handshakes, for a letter whose cluster is gone.
A page cannot do this, since it cannot pin a certificate and would hand its report to another cluster. So the answer to its check of a token names the pins that the cluster has inherited, and the page keeps the new addresses under those too.
It believes that as it believes a token's own `ca`: both come from a cluster that the application chose to dial. A letter looks its addresses up at each try, since that answer comes after the first.

**What no design can mend (K15).** If every address that a device knows is dead, and its application gives it no other, it has nowhere to send. The letter stays, and `Resubmit` gives an error. Names in the URL avoid that, since they can follow a move.

`TestAWaitingReportFindsCoordinatorsThatHaveMovedAndHaveAnotherPin` shows it, as do `TestAPageIsToldWhichPinsAClusterHasInherited` and `outbox.test.mjs`.
