# A call reconciled without two stays that crashed, once the desks had forgotten them or were down (A5)

**How it showed.** Both parties crashed, and no later report named them. The call was `reconciled` by its other reports after 12 hours, after the disks were replaced, and whenever the coordinators that had heard the two were down.

**Found by** the independent review of `a965b38`.

**Cause.** Only the desks' memory knew that those stays had been. [The earlier fixes](reconciled.md) spread that knowledge, and made none of it last.

**Fix.** The store records each stay that is offered a place or shows one, under the id that its report will have. Storing that report deletes the record, and so does the end of the retention.
So there are only those under way and those that crashed. They are never sealed, and are in refills and backups. A token has at most 64, and one more that stands for any others and never closes.
A call is not reconciled while it has such a stay that has shown its place, or two parties have offers that they have not [withdrawn](offered-a-place-and-never-came.md).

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
The log, the pages and backups have a new format. With no majority the queue takes up to 8 MB of memory and 1 GB of disk, which is four hours of a whole fleet. Past that, its coordinator calls everything `partial` until it is restarted, and the calls that overflowed never reconcile.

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

Elections have [since been made quicker](slow-elections.md). Stays are copied a page of 2,048 at a time, one after another, so it will be longer still across an ocean, which was not measured.
The 750,000 stays of 300,000 calls were tried on the archive alone. They took 81 MB of disk, and opening one three times and storing its report took 0.26 ms of processor: a quarter of a core at 1,000 a second.

**What failed.** `TestNoDocumentedProcedureLosesWhatWasAcknowledged` twice ran out of its minute for a check, on three cores that it shared with the new test and one more. The new test now runs alone.
Beside two others it then passed in 154 s, against 123 s before this change and [K10b's](join-on-one-disk.md).

**Review.** An independent review added the wait for the store, which closes a window of a tenth of a second: `TestAStayIsInTheStoreBeforeItsPartyIsToldWhileThereIsAMajority` fails without it, and `TestNobodyWaitsForAStoreThatHasNoMajority` bounds it.
It found that one unreadable file of the queue kept all later stays from the store, to be lost when that disk was emptied: `TestAFileThatCannotBeReadHoldsUpNoOther`.
By reading, it found nothing wrong in refills from mixed sources, in sealing, or in the bound for a token.
`TestNoDocumentedProcedureLosesWhatWasAcknowledged` now also reads crashed pairs after each procedure, and none was forgotten through upgrades, new disks, both resizes, a restore or a rotation.
At `--rate 400`, which leaves those three cores room, a wiped follower was ready in 4.1 and 4.8 s with the same 100,000 stays: the 30 s above came with cores that were full. The wait left the stays begun a second (1,786; 1,783) and the p99 (43; 45 ms) as they were.

A later review read the change to `TestNoDocumentedProcedureLosesWhatWasAcknowledged`: it only adds checks.

A third found two ways to a wrong `reconciled`, and mended them.

- One stay alone was taken to hide nothing. But one party waits, known to all; the other comes through a lone coordinator, whose disk is then lost; both crash. So the store now also records that a place was shown, and one such stay is enough.
  `TestAStayThatTookItsPlaceIsMissedThoughNobodyKnowsWhomItMet` fails without that. It doubles the records of the stays that are under way, which was not measured. A party that crashed while it waited alone now always leaves its call unreconciled, as it did if another came.
- A restart forgot that the queue had overflowed, and with it the stays. A stay that finds no room now leaves a record for its call's 16 bits of hash and the day, which goes to the store as any other does, and which no report closes.
  Those come to a megabyte a day at most. Other calls with that hash do not reconcile either, for the retention: after an overflow of 65,536 calls, 63% of all. `TestAStayThatFoundNoRoomIsStillMissedAfterARestart` fails without it.

A fourth found that a shown place was recorded only once its Hello was answered. That of a party who waits alone is held for 20 s, so its call could be `reconciled` meanwhile, and a kill lost the record though no disk was lost.
It is now recorded before the hold: `TestAPlaceThatIsShownIsRecordedWhileItsHelloIsHeld` failed before. The overflow's record held, by reading.

**Still open.** A stay is forgotten if every coordinator that heard it loses its disk before the store has it: while there is no majority, or one that takes over 250 ms, as between continents it may.
It is also forgotten if they are then killed before a slow disk has taken it.
If that befalls one of a pair, and the other or the showing of its place, and both crash, and no later report names them, the call reconciles without them. `TestACallDoesNotReconcileThoughNobodyRemembersTheStaysThatCrashed` shows it, and stays marked.

No fix is possible while one coordinator must set up calls alone. Compare two histories, in which a coordinator is cut off and its machine is then lost. In the first it was idle. In the second it gave places to two parties, of any call,
who talked and crashed, and whose devices never come back. Every node that is left has heard the same in both, and so gives the same answer. The first is the loss of one machine, after which calls must reconcile. Nobody else can tell them apart:

- A client that comes back does tell, by the mark in its outbox. But none need come back, and the answer is wanted before it does.
- A relay sees a seat, and could keep it. But the two may go direct, or their relay be lost with the same site. To make them wait for a relay's disk is to make a lone coordinator need a second machine.
- The bucket or the backend is as far out of reach as the other coordinators are.
- The store could doubt all that the lost one might have hidden. That is every call's name, since a name may be used again, and for the whole retention, after any machine is lost.

A majority that is slow cannot be told from none, so any limit on the wait leaves the same hole.
