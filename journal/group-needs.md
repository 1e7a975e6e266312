# Groups, a second time: needs first, and a measure that outlasts a failover

*This describes the first sender (`008c406`). Its design was replaced: see [legs](legs.md) and [one-objective](one-objective.md).*

**The problem.** With the design of [groups](groups.md), random calls of three and four had 22 to 27% bad seconds,
`four-uneven` missed its 7% in one seed of four, and most broken failovers were in groups. We traced such calls in steps of
200 ms: bytes by packet type, each link's true queue, and what the sender believed of both.

All is simulated unless it says lab. "Before" is `0c66eeb`, which also holds the design that lost. "After" is `d0b6327`, so it
includes the two-party work of the same days. None of these seeds was tuned on.

| | Before | After |
|---|---|---|
| `sweep --groups 300 --seed 800001`: mean; worst 5% | 22.5%; 96% | **6.4%**; 53% |
| its mean stream | 7.4%, 1,463 kbit/s | 2.0%, 1,446 kbit/s |
| `--groups 300 --seed 700001`, after at `83479a4` | 25.4% | 8.8% |
| `--groups 150 --seed 710001 --bucket-bytes 1600`, after at `83479a4` | 24.6% | 9.6% |
| `scenarios/groups --seeds 5 --seed 801` | 8.0% | 2.3% |
| `four-uneven --seeds 60 --seed 7001`: mean; worst; seeds over 7% | 7.4%; 50%; 17 | 3.2%; 5.2%; 0 |
| the same with `--bucket-bytes 1600` | 7.3%; 100%; 10 | 2.0%; 5.2%; 0 |
| `four-uneven` in the lab | 1.7 to 53.5% in six runs | 1.7 to 5.2% in eight |
| `--chaos 2000 --seed 800001`: calls that break failover | 153 | 86 |

In every run of `four-uneven` the two fibre parties saw each other at 2,279 kbit/s or more.

## Sharing

- **Needs first.** Equal shares of a downlink forced a second encoding on a thin uplink whenever one receiver's share was a little
  under what another needed. Now each sender asks the receiver for what keeps its layer sharp, and hears the sum of the others' asks.
  Only what nobody needs is split evenly (`share/demand.go`).
- **A link's rate is read from the spacing of packets**, and a queue only lowers it. These two took 100 calls from 26.9% to 8.9%.
- **A radio's short stall is not a full link.** Far below the line rate only a queue of 45 ms counts, and a link keeps what it has
  carried since. After a deep queue, less of the surplus is used.
- **Each network of a receiver has its own meter.** One meter for both showed a line of 40 Mbit/s on a link of 1.3.
- **Some parity stays where no resend can be in time.** Without any, each loss was a freeze. With all of it, the picture was mush.
- **Holding packets for one shallow queue** delayed every receiver's. It now gets a third of the time at most.

Constants were set by running each random call twice, with all of about 40 pushed up or down at random and then the other way, and
averaging the differences: two rounds of about 1,900 pairs. About a fifth of them stood out from the noise.

## Failover

| Cause | Cure |
|---|---|
| With late feedback, one path's forecast saw a queue that was not there, and withheld audio for 1.5 s on clean links. | Audio goes by the group's queue. |
| Each move raised the delay that was taken for distance, until a queue of 900 ms was invisible. | Each path has its own baseline, taken from the last one that a packet bore out. |
| A stale queue kept the picture off until reports came. | It fades with age, and a frame goes at least every 11th. |
| Resends filled a thin uplink just when Joins and Presence needed it. | In a failover, repair waits from 30 ms of backlog. With no path known to work, video is at the floor. |
| TCP's headers and acknowledgements were not counted, and a new connection got the full rate. | They are counted, and it starts at the floor. |
| A party fled to its other network through the same dead relay, or waited 3.5 s on an idle path. | One lane's proof that a relay has gone holds for all, and a wanted path owes beats. |
| A group stayed split over two relays, and paid for two uploads. | It joins the others on the router's choice. |

**The promise still does not hold.** Of 660 chaotic groups from seed 800,001, 67 break it; of 1,340 pairs, 20. We sorted the groups by the
first of these that applied at the fault. That shows what they have in common, and does not prove the cause.

| | Calls | |
|---|---|---|
| Satellite | 18 | Some cannot be met. In seed 713 the only relay left makes the way 381 ms, but the check counts the room of the dead ones. |
| TLS | 16 | Thin or lossy. Each new relay needs a handshake and a slow start on the link that is already full. |
| The stream's own link falls to under half, just then | 3 | A queue of a second or more is built before any report can come. |
| The way back is jammed or thin | 9 | The sender hears a dead relay's packets for as long as its own queue holds them: 1.7 s in seed 2058. |
| Under 650 kbit/s up, or 330 down for each sender | 7 | The floor, three streams of reports and a search nearly fill it. Ours to fix. |
| A policer; a competing TCP flow; none of these | 4; 6; 4 | Ours to fix. |

The strict test (`-tags failing`) passed its 100 calls at `83479a4`, and fails on seed 2 at `d0b6327`: a slow encoder on a TLS uplink of
440 kbit/s with a queue of 9 kB, whose two relays fail in turn. Seeds that fail change with every commit, so that one pass
proves little, and the test kept its tag [for the time](random-calls.md).

## Wrong guesses

- *The simulator will do.* With spacing, `four-uneven` had 2% there and **14 to 31% in the lab**. The kernel's token bucket lets small packets
  through at once. `--bucket-bytes 1600` showed the same 26%. A link that fills twice at one rate is now held to it (`share/bucket.go`).
  Believing every first filling cost 2 points on recorded links.
- *Hold on to 42% of the line, whoever fills it.* That suits TCP. Beside constant traffic it gave 60 to 76% bad seconds, and
  no random group has any: only `scenarios/groups` showed it. See `share/foreign.go`.
- *Policers deserve a quicker trial.* Bursts of chance loss then set false ceilings, which cost a point on random groups.
- No gain beyond noise, and dropped: a model of the downlink's queue like the uplink's; slower merging of layers; a longer life for
  repair; sending fewer frames or less audio in a failover; smaller frames when the deadline is near; less of a TCP leg's rate (5 to 26 points worse).

## What it cost, and what is left

- In `scenarios/groups`, `down-policed` went from 9.0 to 12.6%, `up-drops` from 7.9 to 10.0%, and `down-crossed` from 0 to 2.6%. On
  other seeds `up-policed` averaged 16%, with one run of 60%, where it had about 11%. The `overflow` guard is missed in 11 of 95 calls, against 8.
- `audio-alone` is missed in 7 of 300 random groups, against 5. In those that we read, a link's fall leaves a queue that takes seconds to drain.
- Most of what remains is an uplink under 1.5 Mbit/s with bursts of loss, or with receivers that are too unlike for one layer.
- A group uses one budget for all of a sender's networks, and does not raise its need for a wider network that it is not using.
