# `status`, `/readyz` and `doctor` passed while calls or nodes were failing (ST6, OP9, OP8, OP18, CO8, ME13)

**Found by** independent tests of the store, of the operator's tools, and of the clients.

| | How it showed | Cause | Fix |
|---|---|---|---|
| ST6, OP9 | `/readyz` gave 200 with a corrupt roster or old keys, so a rolling restart went on and stopped every call. | Five places each judged readiness. One took a roster that was missing for 15 s for an upgrade. | All tell of one `condition`. The roster is excused only while most peers answer that they have none. Two new alerts cover a single coordinator. |
| OP8 | `status` passed with two of five dead. | It knew only its `--url`. | If that leaves some out, it asks a coordinator about them all. So do `reports status` and `--forget`. |
| OP18 | `reports status` passed with no bucket. | It looked only at `ready`. | It fails for whatever `status` holds against a coordinator. The store now watches its bucket. |
| CO8 | `doctor` passed with no majority. | Any answer to a trial would do. | The answer says why no place could be given. |
| ME13 | `doctor` passed with every relay full. | It never looked at seats. | It, `status` and the relay count seats with one function. |

**What was not done.** `/v1/status` needs no token, so it gives the cluster's size and not its peers' addresses. An operator may not be able to reach those either.

**Cost.** `status` takes up to 3 s longer if a coordinator that `--url` leaves out is silent. It shows about 1% fewer free seats, since it no longer counts those kept for moves.

**Tests.** `TestACoordinatorWhoseRosterIsCorruptIsNeverReady`, `TestOneAddressIsEnoughToLearnThatOtherCoordinatorsAreDown`, and the cases in `doctor/explain_test.go`.
