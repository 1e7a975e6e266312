# New keys strand the reports that wait in outboxes (D20)

**How it showed.** Two parties hung up while the coordinators were down. Those came back with new keys, as after the theft of their folder. `Resubmit` said "this coordinator belongs to another cluster",
and the store had no report of the call. With the old keys both were stored, and the call reconciled.

**Found by** an independent review of the operator's tools, by reading, and then shown with real processes.

**Cause.** A letter pins the old CA, and proves whose it is by a [stub](refused-reports.md), which is made with the coordinators' old secret.

**Why no coordinator can safely take it.** The thief has that secret, and can make the same bytes for any call and party. A cluster that honoured old stubs would let it write reports in anyone's name for 30 days,
and file first under the id of a real one. New keys are meant to end that. Nor can a client tell the new cluster from a stranger at its address, whose acknowledgement would delete the report.

**What was tried.** The backend can vouch afresh. With a new token of the same call, party and `iat` in each letter, the real processes stored both reports under their own ids, and the call reconciled.
Such a token may have expired, so it opens nothing. [deploy.md](../../docs/keys.md) says how. The token of a redial will not do: `iat` is part of a report's id, so one whose acknowledgement was lost would be stored twice.

**Fix.** It stayed open until [each stay signed its reports](../signed-reports.md), which has the options and the tests.
