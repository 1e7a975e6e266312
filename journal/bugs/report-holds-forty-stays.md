# A party that met over 40 stays dropped its oldest ledgers in silence (H5)

**How it showed.** A clinic stayed in its room while 42 patients came and went. Its report lacked the first two, nothing said so, and the call never reconciled.

**Found by** an independent review of the clients.

**Cause.** A report may be 64 kB, and so [keeps the last 40 stays](../sdk.md).

**Fix, in part.** It counts what it leaves out, in `ledgers_omitted`, and leaves out first the meetings whose ledgers are all confirmed, since the other end has the same.
The store settles those accounts from the other end's, and reconciles the call only if it has found just as many as were left out.

**Test.** `TestACallReconcilesThoughAPartyMetMoreStaysThanItsReportHolds` fails without the fix. The first case now reconciles with real processes.

**Cost.** A field in a report, and a column in the sealed files. Those accounts are `settled`, and not `agreed`.

**Still open.** The report still lacks them, and the bad seconds of the oldest streams: `TestAReportHasEveryStayThatItsPartyMet` is marked. The call does not reconcile if the other end's ledger is unconfirmed, or if over 40 of the party's own are.
A greater limit only moves that. What is left to try is filing a report in parts, which changes its id, the store's limits and every client's outbox.

**Review.** An independent review read the fix, and ran three rooms on real processes: 80 visitors two at a time, one name 46 times, and 45 visitors to a page and a native party that both stayed. All reconciled. No visitor crashed, and no sealed file was read.

**Later.** What was still open here was mended, or became a stated limit, with [the one settling function](../settling.md).
