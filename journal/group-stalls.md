# Groups, a third time: the stalls that a group causes itself

*This describes the first sender (`008c406`). Its design was replaced: see [legs](legs.md).*

**The problem.** Most [random calls](random-calls.md) that broke the failover promise had three or four parties, and many of their streams
were barely playing before the fault. We labelled each bad second with the true state of both access links and with what held the sender back,
and read the commonest kinds. Two stood out as ours: policers, and queues on a thin uplink that the sender could not see.

All is simulated unless it says lab. "After" is `7676004`. "Before" is the same with that commit and `e9cf45f` reverted. None of these seeds was tuned on.

| | Before | After |
|---|---|---|
| The first 1,500 calls of three or four of `sweep --chaos --seed 5000001`: avoidable; mean stream | 72.5%; 45.4% | 68.0%; 41.4% |
| those that break failover | 124 | 98 |
| The first 800 from seed 6,000,001 with no satellite, their parties' faults left out: avoidable; mean stream | 65.1%; 37.4% | 58.7%; 32.6% |
| whole seconds in gaps of over 1 s that are not dark; streams with one | 4,080; 1,394 | 2,570; 1,048 |
| those that break failover | 41 | **43** |
| `sweep --groups 300 --seed 5000001`: mean; worst 5% | 9.0%; 66% | 6.4%; 52% |
| its mean stream | 1,395 kbit/s | **1,342** |
| `four-uneven --seeds 24 --seed 7001`: mean; worst 5% | 1.7%; 3.5% | 1.4%; 3.5% |
| `four-uneven` in the lab, three runs | not run | 0, 1.7 and 1.7% |

The two fibre parties of `four-uneven` saw each other at 2,380 kbit/s or more. **Fewer stalls did not clearly bring fewer broken failovers:** one set gained and the other did not.

## What was wrong

| Cause | Cure |
|---|---|
| A policer on the uplink spares small packets and the start of a train, so one receiver lost nothing and the others' downlinks were blamed. Eight times its rate was offered. | Loss that two receivers suffer unevenly is the uplink's too (`share/blame.go`). The thinnest layer leaves first. |
| With few packets, even 45% loss was under the bar for a ceiling. Repair then fed the policer. | Lasting loss lowers the bar. Near a ceiling only the link's own loss is repaired. |
| Set-up fills a thin uplink before the first packet is reported, and that queue passed for distance for the whole call. | A baseline is at most 30 ms over the probes' word. Video stays at the floor until the uplink is measured. |
| Each path's forecast took the call's other senders for another call to yield to. So frames were dithered, and audio went in packets of its own. | A group does not yield. This was the largest single gain: about 2 points. |
| A sender with two networks fled a *receiver's* queue several times a second, and forgot that queue at each move. | It stays if another receiver's media gets through, and for a second after any move. |
| While only audio arrived, its spacing showed a downlink of 30 kbit/s, which then got no video. | Such gaps are ignored. |
| A frame that was given up on never counted as a reference, though it arrived. One lost on an old path was leaned on for 5 s. | Both follow the reports. A group's key frames are repaired however late. |
| A receiver with no room for video held its whole layer to the floor. | It gets audio alone (`share/dark.go`). |
| A fall of a link was seen after 750 ms, and its backlog was believed for 0.5 s after it had gone. | The path's own forecast is heeded once waits grow, and reports lower the backlog as well as raise it. |
| A link that first filled as it fell was taken for a token bucket, and held down for 3 s after it rose. | Not if it has carried twice that. |

## How it was measured

One change moves these calls by less than their noise. So each call ran twice, with every candidate switched on or off at random and then
the other way, 300 to 2,100 pairs at a time. That judges up to 40 changes at once, each to about 0.2 points of the mean stream.
Some of the smaller changes were kept at under two standard errors, because a call that we had read showed the need.

## What failed

These were switches in those trials, and none was committed.

- **A ceiling for each flow,** wherever its loss is: 0.5 to 1 point worse, from false alarms.
- **The floor whenever no receiver reports and their media is held up too:** 1 point worse, and no fewer gaps.
- **One packet for the smallest frames:** 0.8 worse. We think that the links then go unmeasured.
- **Slower reports,** on thin uplinks or behind a deep queue: no gain. We had expected overhead to be the main cause.
- **Lifting a first ceiling slowly after any heavy loss** cost 1.5 points on `--groups`, where bursts look the same. The forecast must now see overflow too.
- **Using less of the surplus on satellite links from the start** slowed the climb, and took `groups/geostationary` from 5.3 to 7.9%. It now waits until the link has been full.
- No gain: a lower first rate, filling a thin uplink less, skipping three frames in place of four, and choosing a receiver's network by our share of it.

## What is left

- Using less of the surplus costs random groups 4% of their bitrate. `scenarios/groups` misses the `overflow` guard in 14 of 95 calls; it was 12 between the two commits.
- A TCP flow or a sudden fall in a deep queue is a gap of seconds, whatever we send afterwards. Reports and Presence take a quarter to a third of the link while it drains.
- A party with two networks, or peers on several relays, can send 100 to 260 kbit/s of Presence, and several uploads of everything.
- TLS behind a policer or a recorded link; a policed downlink with barely room for each sender's floor; a thin uplink with no relay, where a direct path has no probes to check its baseline.
- Satellites have about a third of the broken failovers, and nearly half of the gaps.
- An encoder of one layer, or an uplink too thin for two, is still mush for the wider receivers.
