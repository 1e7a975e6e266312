# Webhooks were given up, and nobody was told (K1, K2, OP6, OP7, ST5, ST8, OP15)

**Found by** independent tests of the store (ST5, ST8) and of the operator's tools (OP6, OP7, OP15), and a review of the code (K1, K2).

**Cause.** An event's only copy was in a log that could drop it, and "gone" was recorded as "delivered", in five places.

| Id | How it showed | Now | Test |
|---|---|---|---|
| K1 | Past four million waiting events, the oldest were dropped. | Past one million, the oldest are moved to files on a majority. | `TestEventsOutlastTheOutboxAndEveryDisk`, `TestWhatTheDisksCannotHoldIsToldOfAndIsATrouble` |
| ST8, OP15 | A report that expired took its webhook with it. | It is moved to a file at half the retention. | `TestAReportsWebhookOutlastsItsRetention` |
| OP6 | A restore's events were on one disk, and not in the next backup. | Every coordinator copies the files that it lacks. A backup asks a majority. | `TestARestoredCoordinatorsFilesAreCopiedAndAreInAnyBackup` |
| K2 | A damaged file was only logged. | It is read from another disk. | `TestADamagedFileIsReadFromAnotherDisk` |
| OP7 | A leader without `--webhook` marked everything as delivered. | It sends through one that has it, and `status` fails. It takes every coordinator's word to turn webhooks off. | `TestEventsComeThoughOnlyOneCoordinatorHasTheReceiver`, `TestAReceiverThatIsGivenBackIsToldWhatItMissed` |
| ST5 | A backup from a coordinator with no roster lacked the waiting events. | It answers 503. | `TestABackupNeedsThePresentRoster` |

Whatever is still given up goes through `giveUp`. Its span is committed together with the cursors that pass it, and is sent as `events.lost` until that is taken. [The design](../webhooks-on-disk.md) has the options.

**Cost.** Each coordinator asks each other one a question a second. A backup needs a majority for the roster as well as for the store. With a retention under seven days, a report can outlive it in a file of webhooks.
A file that was partly sent is sent whole by the next leader. If the whole cluster is down for over half the retention, reports can expire before they are moved: the backend then gets `events.lost`.
A leader of `d32179ec` sends no other node's files, and forgets a notice that is still owed.

Two tests changed with the behaviour. The one of seven days' refusals now has a receiver that takes `events.lost`, and requires it. The one of an earlier release's files now has a leader, and requires a notice for the damaged file.

## Is the promise narrower than it was?

"Told" had come to assume that the disks have room, which it did not at `d32179ec`. But that release kept less. It dropped joins and leaves past four million, and a report's event with the report, and told nobody.
With no room for a file, events now stay in their logs for exactly as long (`TestDisksWithNoRoomLoseNothingThatTheLogCanHold`), and what is then lost is told of (`TestWhatTheDisksCannotHoldIsToldOfAndIsATrouble`).

No design keeps every event. While the receiver is away each join adds one, which cannot be worked out from the others, and the disks are finite. Once they are full, an event must go or a join must be refused, and "Set-up" promises that calls start.
So that is a proven limit, and not an assumption. Only the fifth of each disk that is kept for reports is a choice.
