# A waiting report was stranded by new addresses and new keys together

PR4, found by an independent test of procedures. The outbox knew a cluster's last URL by its pin, and an address's last pin. With both changed, a letter led to neither.

After 3 s, a letter is also offered at every other address that the device has dialled, trusting only the letter's own pin. So nothing but a handshake goes to a stranger. The cost is those handshakes, for a letter whose cluster is gone.
A page cannot do this, since it cannot pin a certificate and would hand its report to another cluster.

`TestAWaitingReportFindsCoordinatorsThatHaveMovedAndHaveAnotherPin` shows it.
