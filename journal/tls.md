# Calls over TLS on a link that loses packets

**Problem.** Where UDP is blocked, 0.5 to 5% loss gave 56% bad seconds, nearly all mush. The same links gave 0.4% over UDP. Cubic takes each
loss for congestion, and everything waits behind the resend, which the forecast took for a slow link.

Bad seconds on 150 simulated two-way calls, with one party on TLS:

| Option | % |
|---|---|
| One connection | 55.9 |
| Audio rides with video, to save segments | 55.8 |
| Put up with a queue of 150 ms | 51.8, with twice the freezes |
| 4 connections, filling one before the next | 65.0 |
| 4 or 8 connections, in turn | 44.4, 25.1 |
| 4, and the forecast allows for stragglers | 17.8 |
| The same with 6, **8** or 12 | 8.7, **4.8**, 3.0 |

None of the losers was committed. Asking for BBR was rejected on paper: a phone does not let an application choose.

**Choice.** A lane that has carried 30 kB opens seven more connections, tied to the first by a secret, and the drivers hand each packet to whichever
has room. The relay's logic and the endpoint still see one address. Each loss now slows an eighth of the traffic, and Cubic's limit is eight times
higher. Our own controller still yields to neighbours, so this takes no more of a full link.

Connections alone gave little, since a packet behind a resend looked lost: 1% became 10%, and repair displaced the video. So the forecast learns
nothing from a packet that was overtaken, and counts as loss only the share that never turns up (`forecast/stragglers.go`).

On 200 fresh calls, 58.8% became 6.3%. `calls/udp-blocked` went from 1.7% to 0 over ten seeds, and from 1,942 to 2,277 kbit/s.

**The lab could not confirm the gain in bad seconds.** Its kernel uses BBR, which shrugs off loss: at 2% it had none before or after, where the
simulator's Cubic had 61% before. Its bitrate rose from 1,774 and 1,877 kbit/s to 2,186 and 2,444 (one run each).

**What failed.** At first any lane that had sent a Join could have more connections, and an independent review took all of a relay's with one ticket.
They now go only to the lane that holds a place in a seat. A relay has one for each seat and 64 more, which is enough for one call in seven.

## The rules in full, at `52c6befe`

A TLS connection may begin with a *tie*: a zero and 16 secret bytes, framed like a packet, which the relay echoes. Once a lane has
carried 2 kB of Media, the party opens seven more connections with the same tie (and tries a refused one again while media flows), and each end gives a packet to whichever has room. The first has room while under two packets wait unsent in the kernel, and the others only while nothing does. The relay
takes them all for the first, and closes them with it. It refuses them until the lane has sent a sealed packet from its seat, and past one for each
seat that the relay has. A tied lane ends when another takes its place, so one ticket holds at most 28.
The party uses none until its tie is echoed.

A packet that waited more than 300 ms to be read, or as long after that to be sent, is `stale`, so a relay that was stopped replays nothing when it wakes. On
the way to a TLS lane, Media goes after everything else, and is dropped (`tls_backlog`) once it has waited 150 ms. It also waits while the lane's connections have more
unacknowledged than they were given in about the last round trip and 20 ms, and 4 kB besides. A connection that is resending
is not counted: most of what it holds has arrived, or it is dead. The round trip is the least of their smoothed ones, and does not rise within 300 ms of a resend.
