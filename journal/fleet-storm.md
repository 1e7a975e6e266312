# What a region's loss costs each call

All **simulated**, one seed each. "The short copy" is `fleet/region-loss` with the fault at 8 s and the end at 18 s.
`--follow CALL` prints all that one call sends, receives and decides, which is how each cause below was found.

## The slowest failovers

Five calls in 65,984 took over 1.5 s. We had taken them for the tail of the refusals. Most had never been refused:
their parties had gone to *different* standbys.

| Cause | Fix |
|---|---|
| One lost Join, or 300 ms of outage on a downlink, made the agreed standby look silent to one party. | Wait until another relay has answered, and a repeat has had its time (`awaits`). |
| A packet that had waited in a queue ended the leader's search for a moment. It ranked again, by loads that the herd had just changed. | The order stands still for 800 ms after a stall (`shaken`). |
| The relay's last Pong was on its way when it died, so it had the benefit of the doubt for 850 ms. | Keep asking it, and stop waiting when it has missed two (`lapsed`). |
| The call was so new that only one party knew it had begun. | The other goes wherever a relay says that its peer is. |
| Four Presences in a row were lost, so a party did not know that it was owed beats. | Three unanswered Pings put the path in doubt too. |
| A repeated Join was admitted after the first was refused, and the seat stood empty for 4 s. | Use it or give it back. |

| The short copy, fluid calls only | over 900 ms | over 1,200 | slowest |
|---|---|---|---|
| `--scale 0.15`, before | 84 | 10 | 1,643 ms |
| with the first two | 45 | 4 | 1,442 ms |
| `--scale 0.2`, later, after the benefit of the doubt had been lengthened for other reasons | 79 | 24 | 1,554 ms |
| with all but the Pings' doubt | 21 | 1 | 1,216 ms |

## Fewer packets

In a fleet with a map, a Ping is not repeated before its answer is due, a relay that is down is asked once a second, the burst of
probes waits until the stall has ended, and nobody asks the coordinators for 2 to 5 s. A fluid call that is hit now sends 83 packets besides
its media in the first second, and 44 in the second. Slower repeats made a lost Join dearer, so a failover's Join is repeated after a third of a round trip.
Routine probes now also wait while a call searches. A thin call then sends 43.5 packets besides its beats in the first second, where it sent 48.8, and 85 in three seconds, where it sent 97.

## New calls in a fleet with no seats to spare

After the loss, new calls may take only the seats that others give back. On real machines that doubled the Hellos, and most new
calls in one region never met. The trace showed a call being admitted, playing, and *leaving*, since a refusal from elsewhere had moved its home on.
Each such move was also a note, which costs six Hellos.

Now a call that has been turned away keeps the first seat that it gets, and leaves no note until then (`route/scarce.go`).

| `scenarios/fleet/six-sites.yaml` at 0.05, with calls a tenth as long | no fault | before | after |
|---|---|---|---|
| Hellos a second | 11,582 | 30,544 | 17,419 |
| Never seated, of 14,000 new calls | 0 | 729 | 0 |
| Set-up, p99 | 141 ms | 9,363 ms | 2,767 ms |

`scenarios/fleet/brimful.yaml` is a small copy. A call that dials into a region in the 2 s before the table drops it still takes about 2 s.

## The way home

In `herd`, 2.4% of hit calls moved three times or more. Some went home by way of a nearer region; now only the call's own region draws it back. Others
came home and fled again at once, on a comparison of the two relays that was a minute old; that is now forgotten. At `--scale 0.03` the 22 such calls fell to 15, and then 12.
At full scale the share fell only to 1.9%, so p99 is still 3, where it was 2 at `113dd09`. The rest are second moves among the refuges, and a sender
going to and fro between two seats during the flight. We did not find which change made them commoner.

Following 70 such calls showed two causes, each about a third of them:

- **The leader never fled.** Its peer had gone at the first holes, so no media was left in which the leader could see any. After 3 s the peer came back to the spoiled relay.
  Now a leader follows a peer that has been away for 2 s while probes are held back (`desertedFor`). That is no sooner than late feedback could have told it.
- **Three lost probes made one refuge look worse than another.** For 90 s after a flight, such a move must now gain 75 ms, not 30.

At `--scale 0.1` the calls with three moves or more fell from 75 to 29 of 4,795. Two tries failed. Staying away for as long as the old relay's media had holes made
some calls move 13 times. Following only to a relay that is still watched did almost nothing, since the refuge has often been dropped from the watch by then.

`calls.jsonl` now also has `event_moves`: the most moves between one event on relays and the next. The checker prints both figures.

One thing counts against fluid calls that real ones would not suffer. An idle beat that a 4G outage delays past the deadline is scored as a gap of 3 s. That
is about 0.1 of `herd`'s 2.8 points, and was left as it is.

## Whole calls that stall are not lost in the fleet

In `herd`, 10 of 26 whole calls had stalled for over 1.5 s, and we looked for the cause in the flight from the region. A control
showed that it is not there. With about 156 whole calls in the region (`--scale 0.01 --whole 1000 --whole-in asia-south`):

| | over 1.5 s |
|---|---|
| No trouble at the relays, and feedback on time | 1 |
| No trouble at the relays, and feedback 1 to 2 s late | 21, and 15 after later work on the sender |
| `herd` itself (at 0.02) | 20, and later 13 |

[late-feedback](late-feedback.md) has what was done about it. The sender cannot see a 4G link fall for as long as its feedback is late, and fills the queue. The checker holds any stall that starts
within 1.5 s of a fault against the failover, and was left as it is.

In the short copy of `region-loss`, 5 of 205 whole calls are over. Four had a gap of under 600 ms at the failover, or were stalled already;
then one party's 4G downlink fell to about 100 to 500 kbit/s. In the fifth an uplink had room only for audio when the relay died.

## At full scale

At `28b0475`, `region-loss` has no call over 1.5 s in 66,004 (slowest 1,294 ms), and `herd` has 2 in 47,774, both whole. Hit whole calls in `herd` have
20.6% bad seconds against 14.9% for the rest. [results.md](results-to-833328a.md#the-fleet) has the table. The two fixes for the way home have no test of their own.
