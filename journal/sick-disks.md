# An election beside a full or hung disk

**Problem.** A restarted node votes as if it had the longest log of all. If that log ended in an entry that was never committed, and its disk was full or hung,
two sound nodes elected nobody (DI4). The suggested mend was to leave an unfit node's log out of the floor, as a failed one's is.

But a full disk has lost nothing, so it must not use up the one bad disk that three nodes may have. The gate had no model. `gate_model_test.go` is now one:
the real rules over a model of Raft, with restarts, old disks, late answers, and any number of sick disks.

| Leave out a sick disk's log | The model, with three nodes |
|---|---|
| Though another disk is known to be old | Loses entries: only the sick disk still has it. |
| Also the entries that it had before it last started | Loses entries. A leader saves what it has heard of a follower only with its next write. After a restart it cannot see that the follower has gone back by one. |
| While a follower's answer may still be on its way | Loses entries. The follower goes back and passes the gate as sound, and then its answer is counted. |
| **With none of those** | No loss in 5,000 plays of three nodes, nor in as many of five. |

So each node says where its log ended when it started. A node at its gate names itself when it asks, and its peers then drop the answers of its last process.
The floor is lowered at the gate, and again at each survey.

**The wait is kept** where the model shows a loss: when another disk is bad too, or the sick node crashed, or could not write, while it still led or followed, and fell sick before an election.
It is also kept for a sick node of release `d32179ec`, which does not say. The status then names the disk that is waited for.

**Not modelled:** taking a member out and letting it back. Whom the gate must hear from is still judged by the longest log, sick or not.

## A node that restarts on a full disk

It cannot open its log, and we first left it to count as the one bad disk, as it always had. An independent test of this change then lost 50 acknowledged reports (GA1): another disk was rolled back,
and only the full one knew. The model had missed that, since its sick nodes always answered in full. Now the log is first opened read-only, so the real ones do too, and the model loses entries without that.
The price is one more way into the wait above: a leader that crashes and restarts on a full disk, with an entry that the others lack, while they restart too.

## A node that has had time to save what it heard

The same test met that wait by plain means (GA3, GA4): stop the followers, then the leader, and start that on a full or slow disk. So a node that has no leader now writes once more, within a second, as does one that is told to stop,
to save what it has heard and to say that it has. That holds until its log grows, which it must before the node can count an answer again. In the model, a node that writes it while it still leads loses entries.
Release `d32179ec` drops that mark at its first write, which is safe.

## Copying the end of the sick disk's log

All of the above tries to prove that the sick disk's last entries were not committed. After a crash that cannot be done (WI2): the disks are the same if a follower had the entry, the leader acknowledged it, and that follower then went back by one write.

| Option | |
|---|---|
| Leave the log out all the same, as `d32179ec` did | That is GA1. The model loses entries. |
| Have the leader save each answer before it acknowledges | A second fsync in every commit. Not built. |
| Pass the entries to a running Raft as if from a leader | It could undo a real leader's entries in a race. Not built. |
| **Copy them at the gate, before Raft starts** | Chosen. No loss in 5,000 plays of three nodes, nor of five. |

A full disk can be read, and the reading before a log is opened now keeps its last 1,024 entries, or 8 MB. A node at its gate that hears of no sound leader fetches them, and makes its log a copy in one write, short of any [change of members that was never committed](bugs/copied-a-step-that-was-never-committed.md).
It then reaches the floor, which is not lowered, so this also works beside an old disk. Keeping its own entries where they differ loses some in the model, at seed 11.
It costs a request and a write at a start with no leader, and 2 s if that disk's reads hang.

**The wait that is left cannot be removed.** It needs last entries that may have been committed, by the argument above, on a disk that will not give them: its reads hang, or it runs `d32179ec`. Going on would lose them.
The one exception is a log that is more than that far ahead of both others, which takes a rolled-back disk as well (DI4, open). Then only one disk of three is sound.
A longer tail would move that limit only as far as the 4,096 entries that a log keeps. Past those the others need the full disk's state, which cannot be served until it is open.
`TestReportsThatOnlyAFullDiskHasAreCopiedHoweverFarBehindTheOthersAre` shows the wait.

A tail of 8,192 entries was tried (`89aae8f8`), and undone. It passed that test, though not under the race detector on a busy machine. In an independent test with real processes it brought no service back,
with 1,100 to 5,000 reports on the full disk alone. Even 50 waited, after a pause of 20 s, with either tail: probably the third node had been taken out by then. Nothing was lost.
