# A stay signs its reports

**Problem.** Only a token, or a stub of it, showed whose a report was. So [new keys stranded every waiting report](bugs/new-keys-strand-reports.md) (D20), since a thief could make any old stub.
And whoever had a copy of a token and a stay's id could file first, which ended the stay and took its report's place.

**Choice.** A stay makes an Ed25519 key as it dials, and its 64-bit id is a hash of the key, a nonce, the call and the party. It signs each report, part and draft as it writes it, and the key is never saved.
One Go file, `report/sign.go`, serves the SDK, the phones, the gateway and the page's WebAssembly. No Hello, packet, log entry or disk of a coordinator changed.

| A coordinator asks | And is answered by |
|---|---|
| Is this that stay? | The signature, and the id itself |
| Must it be signed? | The id ends in `ace`. The nonce is sought to make it so. |
| Was it let in? | Its stub or token, as before. If no key is left to check those: the store or the roster has the stay, or its last report. |

## Whose key it is

Only the last was built.

| Option | Why not |
|---|---|
| The join records a key, as the review proposed | 32 bytes more in the Hello, the roster's entries, events and snapshots, and the store's open stays. It must outlive the stay, for late parts. Each unsigned report needs a consistent read of both logs. Lost disks lose the protection. |
| The id is a hash of a secret, which filing reveals | A thief of the old CA can pose as a coordinator, be told the secret, and file something else. |
| The id is a hash of a key, and any stay that the cluster knows must sign | Needs no mark, but has the same reads, and the same lapse after lost disks. |
| A mark of 16 bits, and 48 of hash | No search, but a forger needs only 2^48 tries. |
| **A mark of 12 bits, found by search** | A forger needs 2^64 hashes for one party's report. 16 bits would take about 10 ms to dial, and more in a page. |

The review expected signatures to replace stubs. They do not: after a restore the cluster may have no record of a stay, and a letter that held the token would let its finder into the call.

One in 4,096 of earlier releases' ids ends in `ace` by chance. Such a stay's stub tells it apart, since stubs are now made under another label. One with no stub never had a place,
so nobody names it, and the SDK files it under the next id. An earlier SDK keeps that one in its outbox until it is upgraded.

A ledger names its far end by half of its id, so a copy of a token could still file under a twin id, and have its counts settle that stay's accounts. `Reconcile` now leaves out a report whose twin another party names.

## Reaching the new keys

A letter pins the old CA. A page does not, and needs none of this.

| Option | |
|---|---|
| Trust the pin of the newest token that was dialled at the letter's addresses | Built. It needs nothing of the operator, but a device that never calls again never files. |
| `keys inherit`: coordinators show the old certificate to a client that names its pin in the handshake | Built. It is one command, at any time, and costs other handshakes nothing. |
| Do that unasked, with a certificate kept in the data folder | No. A stolen disk could then pose as the cluster. |
| Offer a signed report to whoever answers, and keep it | No. That gives a stranger the names in it. |

## Cost

`go test ./internal/protocol/report -bench . -count 3`, on three shared cores of an EPYC: a key takes 0.56, 0.62 and 0.61 ms, and a check 44, 43 and 46 µs.
So 7,500 reports a second take a third of a core in the whole cluster, by that sum. A request is 177 bytes longer. After new keys a report costs one more local lookup, while its stay is open.
The store's benchmarks still file unsigned, with whole tokens, which also cost one signature check each. They were not run again. The time for a key in a page was not measured.

## What is left

- A report that only the old keys vouch for cannot be told from a thief's: an earlier release's, or that of a stay which never had a place or was lost with the disks. It is refused and kept.
- A thief of the old CA who is also on a device's path can acknowledge a report and drop it. It cannot alter one.
- A copy of a token can still file reports of stays that it invents, which keeps the call from being `reconciled` if it likes, and can use up the token's room until they are sealed.

## Tests

`internal/coordinator/filer_test.go`, and `newkeys_test.go` with real processes. D20's marked test filed an unsigned report, which the test beside it required to be refused.
Its successor has the same name, signs, has parts, and replaces the keys twice with `inherit`. `TestWhatAReportIsSignedAsNeverChanges` keeps a new field from spoiling the signatures that wait.
