# A store that worked only in one room

**Problem.** With 300,000 calls on virtual machines and the three coordinators 40, 130 and 160 ms apart, the store acknowledged
4,643 reports of about 140,000, and stopped 11 s *before* any fault. Its log grew by under 200 entries in a minute. Every
benchmark of the store had been on loopback, and smaller runs over distance offered at most 620 reports a second.

**Cause.** Three things, each harmless on loopback:

- A node had two batches of 128 kB on their way at once. From a follower, one takes a round trip to the leader, a wait
  for the append under way, and a round trip to a majority. That is about 400 reports a second for each node, of the 830 offered.
- 2,500 reports are about 2 MB a second, which TCP must work up to again after every pause.
- The queue was served oldest first, and a request is given up after 3 s. So once it was 3 s long, each report was
  stored just after its sender had left, and was sent again.

We had blamed the Hellos ([fleet-real](fleet-real.md#hellos-go-last)). They were a second cause, which hid this one.

| Option | |
|---|---|
| Ten batches at once, always | Rejected on paper: on loopback it makes five times as many log entries. |
| **Two at once, and one more every 50 ms, up to ten** | Nothing changes where a batch takes under 50 ms. |
| Raft's own pipelining | Rejected: it bypasses the wrapper that enforces the gate. |
| **Compress batches over 8 kB** | A coordinator from before this cannot read such an entry, so all must be upgraded together. |
| **Refuse, as busy, what has under 1 s of patience left** | Keeps the queue short enough to be of use. |

The three in bold went in together, and were not measured apart.

| | before | after |
|---|---|---|
| One follower, 160 ms from the others, offered 2 MB a second for 6 s (`go test ./internal/coordinator/reports -run Continents`): failed | 4,506 of 6,000 | 0 |
| Real, 2,500 a second beside 1,070 set-ups, on three machines of 8 cores: acknowledged a second | about 0 | all |
| The same, the leader loses power: the pause | no leader for 40 s | under 2 s |

## A connection for the election

In a later run the followers could not elect: they had never spoken Raft to each other, and their new connections queued behind
17,000 parties'. Each node now keeps one made in advance to each peer. That also saves an election three round trips.
`TestALeaderIsReplacedThoughPartiesHaveTakenEveryConnection` failed before. A node that *restarts* in such a flood still has to queue.
