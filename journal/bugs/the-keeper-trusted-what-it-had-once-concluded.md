# The bucket's keeper trusted one clock, a position, and what it had once concluded

OX1 to OX4, OX6, OX7, OX9, CX7, and the rest of BU4. Independent tests of the operator's procedures and of wrong dates found all but the last, on real processes. They came with [the new accounts](../every-file-is-accounted-for.md).

## One clock was taken for a fact

| Id | How it showed | The cause | The fix |
|---|---|---|---|
| OX1b | A coordinator that booted two days behind acknowledged other content for a report in a lost file. | Doubts ended at its start, by its own clock at that moment. | The start is reckoned back from the agreed date, each time that it is needed. |
| OX1 | The same boot stopped sealing for good. | An earlier cluster's files seemed newer than that start. | Work is no longer told by dates. Each node saves how far every cluster had got when it first looked: its claim's renewal, and the position of its last file. A cluster is at work if either moves. |
| OX6 | A trial saw a live `d32179ec` seal, took the folder in a quiet night, and deleted its files. | New files hold reports of a day ago, so they earned only a longer lease. | The same. The longer lease is gone. |
| OX4 | With no bucket, one device bore out a leap of the coordinators' clocks, and everything expired. | The witness was the date that a report is stored under, which for an old token was the device's alone. | The witness is the token's date, and counts only if the device's is later. A device that is behind gives the token's own, so a backend alone bears out nothing either. |
| CX7 | A device that was behind got 422 for a stay that it had, with a token older than the retention. | That same date. | Such a report is as old as its filing. |
| BU4 | By reading: a new token could file a rival of a lost report of `a965b38`. | Its id holds no date, so the token's says nothing of it. | Such ids wait for every lost file. |

## A conclusion was kept, or drawn from a position

| Id | How it showed | The cause | The fix |
|---|---|---|---|
| OX9 | After two sets of snapshots, a sealed report was 404. | A file was taken for expired by its positions, which snapshots reuse. | That rule is gone. |
| OX3 | A file that was given up and then found was never read. | Only files in doubt were tried again. | Every file is tried until it has been read. |
| OX7 | A file that was put back was not read until the next seal. | It was taken for the one that the leader was sealing. | It is read like any other, and passed over only while it cannot be. |
| OX2 | A file that had filled a hole expired, was deleted, and was called lost. | Only its presence covered the hole. | The claim lists its positions as expired before it is deleted. An heir's expiry counts too. |

## The same mistakes elsewhere

These are from reading, and from that test's leads.

| What could happen | The fix | Test |
|---|---|---|
| A trial's node with a new disk had not seen the live cluster at work, and might lead. | Nodes tell each other whom they have seen. | `TestANewDiskOfATrialLearnsThatTheLiveClusterWasSeenAtWork` |
| The first version of that fix looked before it had read its own claim or the new files, so a restart could misjudge a file either way. | It looks after each. | `TestTheFoldersOwnerTellsAFileThatIsPutBackFromANewOneInItsFirstRound` |
| With no bucket, a restored folder trusted the clocks at its first start. | It is sure only of its log's date. So what has expired since the backup stays until a new call files a report. | `TestWithNoBucketARestoreUnderClocksThatAreFarAheadExpiresNothing` |
| One coordinator's short `--retention` gave a final 422. | It goes by the agreed one. | `TestACoordinatorWithAMistypedRetentionCallsNoReportTooOld` |

## What an independent test of these fixes found

| Id | How it showed | The cause | The fix |
|---|---|---|---|
| SX1 | The object that freed an heir freed a trial too, which won the folder and deleted by its own retention. | It named only the cluster that was gone. | It names the one that it frees as well. |
| SX3 | After snapshots and a restore, a lost file's reports were 404, and a rival was taken. | OX2's fix let expired positions fill any later hole there. | They have a date, and explain no hole that is newer. |
| SX4 | The same, while the files of the history that was rolled back remained. | Those had the lost file's positions, so there was no hole. | The claim names each file that shares positions with another history's. |

`TestTheObjectThatFreesOneClusterFreesNoOther` and `TestAnotherHistorysFilesDoNotStandInForALostOne` show them.

## A trial raced an heir for the folder (SX5)

**Found by** an independent test of the operator's procedures, as a lead.

**How it showed.** A cluster was restored, and trials were begun while it waited for the earlier one's claim to run out. A trial then took the folder and its `status` passed, while the heir only read: in one of two runs on real processes, with a lease of 405 s and no fault. The earlier cluster's files were still kept for its retention.

**The cause.** An heir writes nothing while it waits, and every copy waited for the same moment: a lease after the last renewal. If that had passed, each waited only five minutes, though the manual says two hours.

**The fix.** A cluster also waits a whole lease from its own first look at the folder, which each node saves. So one that began later sees the heir's claim first, and then sees it renewed.

At first every cluster with no claim waited so. An independent test (SF4) then upgraded one of `d32179ec` in place, and a trial that had begun a minute earlier took its folder. So only a cluster that this release has founded, and that has sealed nothing, waits the longer time.

**Not chosen.** An heir could announce itself in the folder. But so would a trial, which must only read.

**The cost.** After a long outage a restored cluster seals nothing for two hours, where it was five minutes. A leader with a new disk begins that wait again. The object that says that the earlier cluster is gone still ends it.

**What is left** is the known limit: a trial wins if the live cluster writes nothing in the trial's first two hours. That includes a trial that began before the heir or within a minute of it, and an heir that is down, or has been up for under five minutes, as the trial's wait ends. With a lease of 35 s, one restart of the heir still lost it the folder.

**Test.** `TestATrialThatBeganInAnHeirsWaitDoesNotRaceItForTheFolder`.

## What remains

**TF5.** An independent test of SX5's fix replaced an heir's disks during its wait. Each began the wait again, so a later trial with a key that could write took the folder, and the heir listed its reports. Before that fix they raced, with the same end.
Peers could pass on the earliest first look, as they do whom they have seen. That has not been tried. `TestANewDiskOfAnHeirDoesNotBeginItsWaitAgain` is expected to fail.

**SX2.** Files that are copied back before their claim look like a live `d32179ec`, so sealing waits for the object that `status` names. `TestAFileThatIsCopiedBackBeforeItsClaimIsNoSignOfWorkOnceThatIsBack` is expected to fail.
We tried taking that back once a claim appears that names the last file and is older than the node's first look. That test then passes. But a trial's node with a new disk looks late, so it drops what its peers saw of a live cluster that has since stopped, and would take the folder: `TestANewDiskOfATrialKeepsWhatItWasToldThoughTheLiveClusterHasSinceStopped`. It was undone.
Peers could pass on when and how they saw each cluster. That was not built, since a mistake deletes live files, and the wait loses nothing.

**OX2b.** A report that is regained late goes to the end of the listing, and reports expire in that order. So it stays until those before it have expired. Dropping it sooner would take an entry that `d32179ec` applies differently, and a rewritten file. `TestAReportThatIsRegainedLateExpiresByItsOwnDate` is expected to fail.
We tried having a read by id pass over a record that is older than the horizon. That test then passes, but the report is only hidden from one kind of read: the listing, the disks, the backups and the sealed file still have it. It was undone.
While `d32179ec` must apply the same log, no entry can do more. It deletes only all up to a position, and adds only at the end, so the report can go only with newer ones. Reading it from its own file and never storing it again would avoid that, and is another design.

**The rest of OT3 cannot be mended after a restore.** A restored cluster with a shorter retention has the disks, settings and bucket of a trial whose live cluster is down, and that one's files have no other copy. So they stay until the operator says which it is. `reports resize` could stand for that word, but it also works on a copy of a folder, and a mistake deletes files, so we chose to ask there too.

**The cost.** If the newest file of a `d32179ec` cluster is put back with its index in the two hours after a restore, it looks like a new one, and sealing waits for the object that `status` names. While a file is lost with its index, reports with no stay wait. A follower that lists the folder in the middle of a seal reads that file once.

**Tests.** `strays_test.go`, `TestADeviceBearsOutALeapOfTheClocksOnlyAsFarAsItsToken`, `TestWithNoBucketALeapOfTheClocksExpiresNothingUntilAReportBearsItOut` and `TestATokenThatIsOlderThanTheRetentionFilesForTheStayThatItHad`.
