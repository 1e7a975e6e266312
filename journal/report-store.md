# The report store

**Problem.** An acknowledged report must survive any one machine being lost, wiped or rolled back, and be stored once. An
earlier study had found that embedded NATS, etcd and plain hashicorp/raft all lose some 20,000 reports to one sequence of faults, *the trap*. Of three nodes, C is
paused, A and B acknowledge, B comes back with an old disk, A is paused, C wakes. It recommended hashicorp/raft over Pebble
behind a start-up gate, and we built that. Below is where we went beyond it or against it.
[report-speed.md](report-speed.md) has the speed, and the sums for 30 days.

## The gate asks every peer

Whatever a node acknowledged or voted for, some peer stored first. So a starting node asks its peers, and votes as if it
had the highest term and the longest log among them. We call that its *floor*.

| Whom to wait for | Verdict |
|---|---|
| Nobody | Lost 937 of 1,883 reports to the trap on one machine, and 12,899 of 34,071 on three |
| With five nodes, any three that include the leader (the study's suggestion) | Rejected on paper. The fourth may be a candidate that holds this node's forgotten vote, and the node could then vote twice in a term |
| All | Chosen. With one of three dead, restarting another stops reports until the dead one is replaced, or an operator says `--absent` |

Reasoning about it turned up two more needs, and each has a test. The longest log may end in entries that were never
committed; if that disk is then wiped, nobody can ever reach the floor, so the floor follows the newest full set of
answers. And a disk from before a restore has a higher term than the new cluster and would take it over, so each history
has a random id.

## Snapshots hold nothing

Reports are keyed by their place in the log, with a small index by id. They are only added at one end and expired at the
other, so a copy that is behind needs just "everything after my last".

| Catching up | Cost |
|---|---|
| Pebble checkpoints, sent whole (the study's way) | A checkpoint every 10 s. A node that missed too much takes the whole store again, cannot resume, and needs a day of log kept for it |
| Pages of reports from any peer; the snapshot is only a mark | Chosen. A node that was cut off for 6 s took 5,769 reports in 0.19 s. It resumes after a crash, and the log is 4,096 entries. The index must be rebuilt, so a whole refill is slower than copying files |

The same pages are the listing and the backup. Only the second was built, but both layouts were (`d8b0069` has the loser, and `26b3e31` removed it). On 3
million reports, in one run each on a busy machine, keeping reports under their ids compacted 1,740 bytes for each and took 99 µs;
keeping them in log order, 785 bytes and 34 µs.

## Smaller choices

- **"Not found" goes through the log.** A report that a node has is returned at once, since reports never change. A lookup that finds none, or a listing, first puts an
  empty entry in the next batch and waits to apply it. That trusts neither leases nor clocks.
- **Time is the median of the nodes' clocks.** With the leader's clock, one `date` command would expire everything. With the leader set a
  year ahead for 8 s, all 148,630 reports stayed.
- **"Too old" is judged by the token too**, and an expired token may still submit: a phone can be offline for days.
- **A failed disk stops the store, not the process.** Raft panics and Pebble exits on a write error, which would also end call
  set-up, so those goroutines are parked. A leader whose disk *hangs* would go on sending heartbeats; after 2 s it stops.
- **Reading the library** showed that a follower may commit past the entries that it has matched, and that a crash while
  installing a snapshot can leave stale entries before it. The transport and the log guard against both. We saw neither happen.

## What the fault tests showed

Clients send new reports, repeats, rivals with the same id and reads, to any node, at a fixed rate. Porcupine checks each id as
a write-once register, and the listings are checked for loss, doubles and order.

| Run | Acknowledged | Lost | Wrong answers |
|---|---|---|---|
| Three processes: kill, pause, wipe, old disk, three kinds of one-way cut, all killed, the trap with a wiped disk | 12,701 | 0 | none |
| The trap, with the gate / without | 1,179 / 1,883 | 0 / **937** | none / many |
| Random faults, three nodes / five | 8,789 / 9,163 | 0 | none |
| Three virtual machines, 2,000 requests a second for 185 s: power cuts on each and on all, five partitions, wiped and old disks, the trap | 147,299 | 0 | none |
| There, the leader's disk really filled | 19,210 | 0 | none |
| There, 5,000 a second through 25 random faults | 312,472 | 0 | **17**; see below |
| The same faults after the fix | 312,063 | 0 | none |
| There, the trap without the gate | 34,071 | **12,899** | many |
| There, no fsync, and a power cut on all after 4 s | 11,148 | **3,637** | many |
| The same after 12 s | 11,740 | no node could open its data | |

`calls/hangup-faults` passes in the lab: both reports were acknowledged 1.7 s after the leader was killed.

## What went wrong

- **Half a refusal.** A partition let a 503's header through and not its body, and the client made of that a refusal with no
  reason and no hint. It hit 17 reports, and 26 when the unfixed build was run again. The trap test met it too, under the race
  detector. Half an answer now counts as none. Nobody had thought of testing the client.
- **A failed disk stayed locked** after closing, which failed one corruption test in three. Fixing that showed something worse: a
  stopping node answered a skipped entry with index 0, which a reader would have taken for "caught up".
- **Settling guessed.** An independent review found that when a party died and rejoined, its second ledger replaced the first,
  and the call was called reconciled with 622 frames played where there had been 818. Ledgers now name their meeting.
- **The date before which reports are too old only rose.** The same review saw that two clocks, once wrong, would refuse every new report until that date. It now
  rises only past what was really deleted. Two clocks weeks ahead can still expire reports early.
