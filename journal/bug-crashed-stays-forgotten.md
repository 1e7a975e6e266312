# A call reconciled without two stays that crashed, once the desks had forgotten them or were down (A5)

**How it showed.** Both parties crashed, and no later report named them. The call was `reconciled` by its other reports after 12 hours, after the disks were replaced, and whenever the coordinators that had heard the two were down.

**Cause.** Only the desks' memory knew that those stays had been. [The earlier fixes](bug-reconciled.md) spread that knowledge, and made none of it last.

**Fix.** The store records each stay that is offered a place or shows one, under the id that its report will have. Storing that report deletes the record, and so does the end of the retention.
So there are only those under way and those that crashed. They are never sealed, and are in refills and backups. A token has at most 64, and one more that stands for any others and never closes.
A call is not reconciled while two parties have such stays.

Calls are set up without a majority, so a stay first goes into its coordinator's queue (`coordinator/stays`), and the party is answered once that is synced and the store has it, or after 100 and 250 ms.
It does not wait for a store that has just failed or been slower than that. The queue goes to the store ten times a second, or fifty while parties wait, through another coordinator if this one's store is shut. A read asks every queue, and then the store.
If a coordinator does not answer, or cannot search all of its queue, a call that would reconcile is `partial` instead. The question to the desks is gone.

**Test.** `TestNoCrashedStayIsForgottenThroughKillsCutsAndNewDisks` has real processes, three and five, with sealing and a load of reports. Pairs reach one coordinator only, which is cut off and killed; then all are killed; then every disk is wiped in turn.
`coordinator/stays_test.go` has the first cases one by one, with a full disk too, and each of its tests fails with its part of the fix taken out.
`archive/stays_test.go` covers expiry, a wrong clock, the bound for a token, refills and backups, and `stays/stays_test.go` the queue's bounds.
The audit's plays `disks` (seed 7897) and `split` (8273) broke no promise.
Existing tests of the store changed only in a literal's fields and in the results of `Store.Call`.

**Cost.** **While any coordinator is down, no call is `reconciled`.** Any one may be setting up a call of any name alone, so nothing less is true. Reports and accounts are read as before.
A read takes one round trip between coordinators before the store's, or a second when one has just gone silent. A first Hello waits for one sync and one commit.
Two parties that were offered places and never filed a report keep their call unreconciled for the retention, even if they never met.
The log, the pages and backups have a new format. With no majority the queue takes up to 8 MB of memory and 1 GB of disk, which is four hours of a whole fleet. Past that, its coordinator calls everything `partial` until it is restarted.

`bench reports --stays 100000 --rate 1000 --burst 10000` has each party say Hello to all three coordinators before its report. Two runs each, on three cores of a busy machine, which that load all but fills:

| | Before | After |
|---|---|---|
| Stays begun a second | 2,558, 2,188 | 1,796, 1,899 |
| Steady p99 | 0.32, 0.22 s | 0.47, 1.37 s |
| Burst | 9.5, 11.6 s | 13.5, 12.8 s |
| No acknowledgement, leader paused | 2.7, 1.6 s | 3.3, 3.4 s |
| The same, leader killed | 2.0, 2.2 s | 2.9, 3.0 s |
| A wiped follower is ready | 3.0, 2.7 s | 32, 28 s |
| Peak memory | 647, 670 MB | 733, 720 MB |

Elections have [since been made quicker](bug-slow-elections.md). Stays are copied a page of 2,048 at a time, one after another, so it will be longer still across an ocean, which was not measured.
The 750,000 stays of 300,000 calls were tried on the archive alone. They took 81 MB of disk, and opening one three times and storing its report took 0.26 ms of processor: a quarter of a core at 1,000 a second.

**What failed.** `TestNoDocumentedProcedureLosesWhatWasAcknowledged` twice ran out of its minute for a check, on three cores that it shared with the new test and one more. The new test now runs alone.
Beside two others it then passed in 154 s, against 123 s before this change and [K10b's](bug-join-on-one-disk.md).

**Review.** An independent review added the wait for the store, which closes a window of a tenth of a second: `TestAStayIsInTheStoreBeforeItsPartyIsToldWhileThereIsAMajority` fails without it, and `TestNobodyWaitsForAStoreThatHasNoMajority` bounds it.
It found that one unreadable file of the queue kept all later stays from the store, to be lost when that disk was emptied: `TestAFileThatCannotBeReadHoldsUpNoOther`.
By reading, it found nothing wrong in refills from mixed sources, in sealing, or in the bound for a token.
`TestNoDocumentedProcedureLosesWhatWasAcknowledged` now also reads crashed pairs after each procedure, and none was forgotten through upgrades, new disks, both resizes, a restore or a rotation.
At `--rate 400`, which leaves those three cores room, a wiped follower was ready in 4.1 and 4.8 s with the same 100,000 stays: the 30 s above came with cores that were full. The wait left the stays begun a second (1,786; 1,783) and the p99 (43; 45 ms) as they were.

A later review read the change to `TestNoDocumentedProcedureLosesWhatWasAcknowledged`: it only adds checks.

**Still open.** A stay is forgotten if every coordinator that heard it loses its disk before the store has it: while there is no majority, or one that takes over 250 ms, as between continents it may.
It is also forgotten if they are then killed before a slow disk has taken it, or restarted after their queues overflowed.
If that befalls both stays of a pair, both crash, and no later report names them, the call reconciles without them. `TestACallDoesNotReconcileThoughNobodyRemembersTheStaysThatCrashed` shows it, and stays marked.
Without a majority no fix is possible. The lost disk held the only trace, so the others are in just the state that they would be in had that coordinator died idle, and the hidden pair may have had any call's name.
To be always right they would have to reconcile no call that is still kept after any disk is lost, or to set up no call without a majority.
A majority that is slow cannot be told from none, so any limit on the wait leaves the same hole.
