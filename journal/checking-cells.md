# Checking cells, digests and the admission queue

Somebody who wrote none of them read the code at `16d812c5`, and then had about six minutes of four cores. So most of this is reading.

## Mended

- **One lost Welcome hid a removal from a calm party.** Any Hello took a removal off the list, since a party asks until it is answered. But a calm party gives up at a digest that does not list its call.
  With every relay stolen, the removed party heard for all of the 21 s that were watched, on 8 seeds of 8. A calm party must now say that it has the removal. One that has crashed was already listed for the whole minute.
- **A follower of one named cell got every report again** when a second cell was added. Its cursor was taken for cell 0's.

## Open

| Id | What | Shown by |
|---|---|---|
| CE1 | A new cell takes a map whose list the others refuse, and is a second home. It then refuses the right map until its folder is emptied. The streams could carry each label's list, but a wrong newcomer must not stop the rest. | A test, for the first half |
| CE2 | A waiting report is also offered to the addresses that were last dialled under its pin, which may be another region's. A page has the same rule. To keep it in, a report must know that its cell has a region, and give up following a move. | A test, for the SDK |
| CE3 | Places bound a cell, and not cores. | The runs below |
| CE4 | Only the coordinator that a page has greeted knows its address, and a page now greets only one. | Reading |
| CE5 | An old member never says that it has room, and an old leader passes on nobody's word. | Reading |

## The jam

[The rig's logs](rig.md#a-quarter-on-one-cell) show answered Hellos falling by about half every 5 s from 40 s on, and none from 90 s. Refusals stopped too: the last `busy` was before 60 s, and the last refused handshake before 90.
Both Raft groups logged nothing once the member was back, and a fresh machine got in at all three within about 2 s of the load's end. So what failed was new connections, before any request.
The generators ran out of files from before 60 s until about 103 s, and a page's preflight hides that error as `connection`. But the stop outlasted that.

A full listener frees a place only after 5 s of idleness. So it takes at most a fifth of its places each second, and the rest wait in the kernel, where no rank counts. Strangers are reset only when the queue stands, which it then never does.

To try that, three coordinators had 256 places and a kernel queue of 32, which is the rig's at a 62nd. Its 268 calls a second are then 4.3. Pages came from 22 addresses, 100 ms away through a TUN device, and the SDK's parties and the members had no delay.
Calls were dialled for 70 s, and one member was paused for 20 of them. Each row is one run, on a busy machine.

| Build | Calls a second | Handshakes for each call | Set-up: median; p99, s | Cores of a member | All finished after the end, s |
|---|---|---|---|---|---|
| `16d812c5`, with no delay, for 85 s | 9 | 4.8 | 0.009; 0.44 | 0.3 | 1.8 |
| `16d812c5` | 9 | 8.2 | 0.12; 0.87 | 0.3 | 2.8 |
| `16d812c5` | 20 | 9.4 | 2.1; 73 | 0.4 | 23 |
| `f70ac2ca` | 20 | 10.9 | 2.7; 74 | 0.4 | 24 |

**That is the rig's slowness, and today's code and load have it as much as the old.** The kernel's queues stayed full after the pause, and the member that was sampled made 30 to 40 handshakes a second, where the bound is 51. Distance nearly doubles a call's handshakes.
**It is not the rig's full stop.** That member went on answering about 100 Hellos a second, nothing was lost, and it took over four times the rig's share of calls to get there. These pages' calls were shorter, and the load had files to spare.

One guess fits a stop of all new connections while old ones go on: a table of connections that filled, in a kernel or a tunnel between the machines. At 3,200 a second, one that keeps each for two minutes needs 384,000 entries. Nothing in the logs shows it.
In the next run, save `nstat`, `ss -ltn`, `dmesg` and the coordinators' metrics each second, and count a page's failures by their true cause.

## Tried, and right

With `up --cells 3`, through cell 0: a party of `2af154d0` and a new one with `relay_regions` talked in cell 2, and both reports were stored. The old one was refused a token with that claim.
Both releases listed all three cells, and the old one's backup was refused. With cell 2 paused, `status` failed, and the backup saved the other two and failed.

## The tests that had changed

Those of the queue's ranks, the watches and the roster's replicas are as strict as they were, by reading. `TestAPartyThatHasGotAPlaceNoLongerWaitsWithTheNewcomers` still fails with its rule taken out.
But it also used to show that a newcomer finds the one coordinator with room within 2 s. That now rests on `server.paces`, **which no test names,** and only the leader's half has one.

## Not tried

A real browser, a partition, a rolling upgrade, the rest of the overload's rows, and cells under load.
