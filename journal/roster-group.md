# The roster has a Raft group of its own, which founds a new history where the store would wait

## The problem

Who is in a call moved into a replicated log. The store already had Raft, with a gate against old and empty disks, shorter elections and a link for lossy oceans.
But the store is built to wait: a wiped node does not vote for up to 52 minutes, two bad disks shut it until an operator decides, and [one of three that returns as another goes](bugs/store-waits-though-a-majority-is-up.md) shuts it too.
That costs reports only time. For calls it would be an outage.

## What was built

`coordinator/consensus` has the store's Raft code, moved and written once. A `Node` is one member of one history, over any `Machine`. The store's disk format and its messages are unchanged.
A `Group` adds a state in memory, a snapshot file, batches every 10 ms, and founding.

### Founding

The gate is right to wait: a node cannot tell that its disk is old. But the roster can be rebuilt from the parties, so it may go on and say that entries may have been lost.

| Option | Why not, or why |
|---|---|
| Lower the gate, and let Raft elect | On paper only. If something was lost, a node that was away has applied entries that the new leader overwrites, and one term can have two leaders. Telling that from a mere lag needs a name for the history anyway. |
| The best disk founds by itself, as `accept-loss` does | On paper only. The old history is not fenced, so a majority that was only cut off commits beside it. |
| Never take a node out, and pass the gate on a majority of the others | On paper only. It does not help three, and a forgotten vote that is still on its way can elect two leaders. |
| **One round of Paxos on which state to begin from** | A majority promise to leave their history, the furthest of them founds, and the rest copy its snapshot before they drop their own. Nothing committed is lost unless a disk was old or empty. |

The design asked for a wait of 10 s. That would break C17's 5 s whenever a majority came back by a restart, since a restarted node cannot pass the gate beside a dead one. A founding on sound disks loses nothing, so it need not wait that long:

| The majority that answers | Waits |
|---|---|
| is everybody, and the gate finds the disks empty or lost | not at all |
| has sound disks, and too few may vote | 1.5 s |
| needs a disk that is known to be bad, or could still elect | 10 s; [now 1.5 s](unsure-leaves.md) if a minority of the disks are bad |

**The price.** A disk that is old without anyone's knowing, beside a silent peer, now loses the roster's last entries after 1.5 s, where the store would wait. Every founding is treated as such a loss: the parties are asked for their places,
and tokens from before it wait until the store has given its removals. So with the store shut too, only new tokens start calls.

`TestFoundingsOnSoundDisksLoseNothing` forces two foundings at a time on five nodes that are being restarted and cut off: 3,016 commits through 59 foundings, and none lost.

**What the first version got wrong.** It let any higher ballot win. Paxos allows that only while promises are kept, and a promise is lost with its disk. An independent review showed a running majority dropping its committed entries
when one node came back with a history that they had forgotten, or that it had founded while it was started with the wrong `--peers`. A history that a majority have since gone on without now loses, and all found a new one from the majority's state (`outlived`; `strays_test.go`).
Dates decide which went on, but only where a disk was lost: on sound disks such a history has committed nothing.

Five real processes on four shared cores, in one run of `HARBORLINE_LONG=1 go test -v ./internal/proving/reportlab -run CallsAreSetUp`. The test asks in steps of a second, so each is up to a second too long.

| Fault | A place after |
|---|---|
| The leader is killed; its region is cut off | 2.0 s; 2.0 s, and none in that region |
| Three hang, and one wakes | 2.0 s |
| Three are killed, and one restarts | 3.0 s |
| An empty disk, asked itself | 1.3 s |
| Three disks are lost, and a fourth is away | 12.0 s |
| Of three, one returns as another goes | 3.0 s |
| Of three, two have lost their reports | 1.1 s |

`TestJoinsLeavesAndRemovalsAreLinearizableThroughEveryFault` gives porcupine the joins, refusals, leaves, removals and reads of 80 calls, through eleven faults of five processes. It passed at its first run: 640 joins, of which 216 were refused, 160 removals and 1,230 reads.
It has no relays or media, and none of its faults loses a committed entry.

## Do joins commit through a burst?

The test was 500 ms at p99, with five nodes 70 ms apart, 2,500 stays a second and 120,000 more reports within a second.

    go test ./internal/proving/reportlab -run xxx -bench Joins -benchtime 1x -args -for 25s

It times a join from a random node until that node has applied it. All five nodes and the load are one process with one disk. It has no parties' HTTPS, no desk and no packet loss, and the delay is added to each request, not to packets.

| On an idle EPYC of 32 cores | Median, ms | p99 | Longest | All reports filed |
|---|---|---|---|---|
| The test, three runs | 155, 156, 156 | **174, 174, 175** | 196, 211, 215 | 29.5 to 29.7 s |
| With no burst | 157 | 173 | 185 | |
| Reports not paced | 157 | 477 | 780 | 25.3 s |
| Near, and not 70 ms apart | 10 | 27 | 73 | |

So it passes, and the burst does not show. **On four cores of a busy machine it fails,** and those runs found the bugs. Each row adds one change, and is one run unless it lists more.

| On four cores | Median, ms | p99 |
|---|---|---|
| At first, with reports paced | 1,168 | 14,615 |
| Those who wait for an entry are woken, and do not poll each millisecond | 336 | 3,803 |
| The benchmark keeps a refused report in a timer, not a goroutine, and collects at `GOGC=300` | 224, 161, 216 | 1,042, 755, 954 |
| Batches compressed, and snapshots rarer | 167, 182 | 813, 3,095 |
| The roster's links keep room for 64 pieces | 162, 164 | 813, 656 |

What is left comes every 7 s, when all five archives compact at once on the same four cores. The spike of 3 s was worse than its cause: a link takes a busy machine for congestion, shrank to eight pieces, and took seconds to grow again.
Compression showed no gain by itself. It stays because each 2.4 kB is a request.

**Wrong guesses** about those spikes: the collector (its cycles did not line up), the disk (on tmpfs p99 was still 592), and the roster's snapshots.

### Pacing

The cluster lets in 7,500 reports a second, and refuses the rest before it reads them, with hints that spread them. An equal share for each node would hold a client that favours one coordinator of five to 1,500, so a share doubles while it is used and the others leave room.
The first rule doubled at once. In a burst all five then grew on stale news, and let in 16,633 in the first second. A share now grows only after two seconds of use.

### Pipelining

Raft sent a follower nothing until it had answered the last message. The roster now sends every 10 ms to far followers, and both ends put the messages in order again. A follower whose proposal has been answered also tells its own Raft of the commit, and need not wait for the leader's next message.
With 200 stays a second at 70 ms, alternately, the median was 161, 169 and 177 ms with pipelining, and 204, 204 and 189 without. The p99 was noise: 187, 257 and 297, against 292, 280 and 245. The floor through a follower is 140.
The store leaves it off, since its batches are paced by their round trips and its peers may be older.

## Not measured

Separate machines, packet loss with pipelining, and a founding with a large state. That needs a whole snapshot to be written and copied: some hundreds of megabytes at 300,000 calls.
