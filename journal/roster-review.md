# An independent review of the roster

The [roster](roster.md) and [its group](roster-group.md) were read line by line by an independent review, at `3f9b031c` and again at `3eaf0495`.
Each suspicion was then put to a test. Kills, pauses and cuts of real processes were left to the audit; this looked for what those would miss.
Nearly everything that broke needs a roster that has been founded anew, which random faults seldom cause twice.

## What broke

| | What a user saw | Cause | Mend, and its test |
|---|---|---|---|
| 1 | A running majority lost committed entries when one coordinator came back, and was not always told. | Any higher ballot won. A promise is forgotten with its disk, and a node once started with one peer needs none. | A majority that has gone on since keeps its history. `consensus/strays_test.go` |
| 2 | After two disks were replaced, the entries since were lost if the third returned as another went. | Between two lineages with one node each, a random ballot decided. | The one last in use wins. `TestAHistoryThatBeganAfreshIsKeptOverTheOneThatItReplaced` |
| 3 | One token joined 104 times in 0.4 s, at two webhooks each. | The design's limit on joins was not built. | 100, then one in 10 s, counted from the log. `redials_test.go` |
| 4 | No `party.left` came for a party that hung up or filed within five minutes of a restore, nor for any stay that was open at the upgrade. `833328a` sent one. | A leave of an unknown stay was taken for a withdrawal. | The place or the stub proves the stay. `recovery_test.go`, here and in `desk` |
| 5 | After a loss, a newcomer was sent to another seat than those who talked. | Only the newest visit's seat was looked up in the relays' census. An ending that came late leaves them in the one before. | Both are. `desk/recovery_test.go`, as for 6 to 8 |
| 6 | After a loss, a namesake put out a talker at once. | One coordinator that heard no relay called every room idle. | It must have heard as many relays as any other. |
| 7 | After a loss, a thief's place was put back though its key was out. | Shown places skipped the check of keys, and one coordinator had an old file. | They no longer do. |
| 8 | A room's parties were told `token_expired` and never met, for as long as the date had once been ahead. | A version, which never goes back, was used as a date. One leave under the wrong date was enough. | The date of the grant is used. |
| 9 | With many calls, `GET /v1/live` lacked one that had begun before it was asked. | Its index was kept for twenty times as long as it took to make. | The first page waits for a new one. `live_test.go` |
| 10 | The first coordinator upgraded from `833328a` was never ready, so the documented steps hung. | It waited for a roster that the others do not have. | Found and mended by its author at the same time: it is ready after 15 s. |

The manual also had the old rate of removals, and said that a call is `partial` if the roster may have lost entries during it. That was never built.

## What is open

- **A removed token that is dated ahead gets in,** if most disks are lost and the store is still shut (V2b, marked). It cannot be told from a new one. To be sure, every token would wait five minutes, against the promise of 15 s. `833328a` made every token wait on an empty disk.
- **A call is `reconciled` without two stays that crashed,** if they met nobody else and the roster was lost before the store copied them (A5, marked). No trace is left. To say `partial` of every call from before a founding would be true, and would last for ever.
- Clients of `833328a` that talk on through the upgrade are not listed, and a `DELETE` does not put them out while their old relay runs, though it is answered 204.
- If no coordinator hears a relay within a second of starting on a lost roster, that relay's calls count as idle, and 6 can still happen.

## What held

- 30,000 random entries, many of them nonsense, with dates that go back and with foundings: two replicas agreed on every change, though one was restored from its snapshot every 50 entries. No call had two of a name, two visits or a void token (`roster/replicas_test.go`).
- A place with any byte changed, or shown for another call, name, stay, device, key, token or cluster, is not believed. A true but old one puts nobody out after a loss.
- A power cut on all three nodes at each of a founding's first 24 writes, with half of the unsynced data torn away, and disks that fill at six points of one, lost nothing (`consensus/founding_disk_test.go`).
- Two stale disks of three join the history that they have forgotten, and lose nothing.
- Three real coordinators of `833328a`, upgraded one at a time under a receiver that refused everything: all waiting webhooks came, removals from before and from each stage stayed in force, and two parties that had crashed kept their call from being `reconciled` at every stage. The second coordinator took 11 s to be ready.

## The design's rules and tests

Rules 1 and 2 are built, and the model fails without them. Rule 3 is built in that no leader is needed, but notes are not passed on, since a party still greets every coordinator. Rules 4 to 7 are built; 5 and 6 had the faults above. Rule 8 was missing.

Of the tests that it asks for, the model and the linearizable history exist. The fault table's rows run with real processes, but with no call under way. No test in CI upgrades a running `833328a`.
A restore followed by a newcomer, and old or forged places, are tested in virtual time only.

## Wrong guesses

- That two nodes with histories unknown to each other would merge in silence while the third is down. The gate waits for the third, so they found anew, and the roster is told. It is silent only when all three answer.
- That a removal could be lost between its commit and the store's, by a founding in between. It could, by reading, but the roster now follows the store's removals for good.

## Not tried

Five nodes in 1 and 2, keys revoked before the upgrade, a stolen relay's tickets, a million calls or removals, an outbox that overflows, and a party that joined while the date was ahead and wakes after its room has been forgotten.
All disks put back from snapshots at once cause no founding, so no roll is called.
