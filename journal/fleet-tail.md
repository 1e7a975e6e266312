# The slowest failovers of a fleet, and calls that move three times

All **simulated**, with light calls. At a fiftieth of the size no failover was late, but the first run at 0.03 had one in 1,979, and a region holds 66,000.
For large samples we played only the region that fails, and gave the others just the seats that they would have had free. `--follow` then showed each cause.

## Where the time went

A slow call noticed after up to 680 ms, spent one round trip to another continent on proof, and a second on its Join. An outage of its 4G link came on top.

| `region-loss`, the failing region only, seed 12 | hit | p50, p99, slowest | over 900 ms |
|---|---|---|---|
| Before | 3,897 | 549, 1,019, 1,213 ms | 4.6% |
| One strike on each of two relays gives up their region | 9,792 | 509, 998, 1,236 | 3.1% |
| And Pings start 200 ms before a slow alarm | 9,791 | 509, 923, 1,135 | 1.2% |

The first of those at once broke the test of 23 calls on 24 seats. In a fleet of one region, one lost Ping sent a call's parties to different standbys,
and they took the last seat. Now a region in which any relay has answered is not given up.
On 400 `--chaos` calls these changes made no difference beyond noise: 51 late, against 48.

## What drawn fleets found

| Seed of `sweep --fleets 1` | Cause | Mend |
|---|---|---|
| 3129 | A hunch was given up while no relay could answer. Light calls did not copy their media to the standbys, as whole ones do. | Keep it while deaf, and copy. |
| 253, 425 | A standby that went silent while we were joining it was left out of the rounds. | It is asked again once its answer is overdue. |
| 296 | A standby that had been dead for a while hid that we were deaf, so the search never widened. | Count from the alarm. |
| 481 | Widening asked only the first relay of each region, which was dead already. | Ask one that is not watched. |
| 746 | Refusals at set-up had spent the budget for Joins, and a failover 7 s later waited for it. | Forget them once seated. |
| 858 | Each party went by the other's old word that a relay was down, though it now answered both. | Try it when all else is full. |

Each new batch of 200 had found more, so **the tail is not exhausted**. Seeds 525, 636, 742, 840, 5089, 5097 and 5178 still break: in each, every relay is down at once
for a second or more. No seat exists then, but the checker excuses nothing, and we left it so.

## Three moves

In `herd`, 54 of 1,158 hit calls moved three times for one event, nearly all on the way home: a stall of the access link ended on the old relay's path
first, and the media went back there for some milliseconds. A home that was just left must now outlive the new one, and 8 did.

Then parties began to leave their address at the standbys, so that false alarms opened paths there. 22 of 1,912 calls that fled a region moved three times.

| Attempt | Of about 2,870 |
|---|---|
| Before | 31 |
| Stay away for 1.5 s from a home that had a strike. With no media through it, nothing showed that it was spoiled, and the calls went back. | **79** |
| Flee for good if the home lagged behind another region, and keep sending by a home that we hear again | 23 |
| Keep sending by any home that is not to blame, for 400 ms | 12 |
| Judge the lag by the round that it belongs to, and allow for one Presence that both doubts and opens | 4 |

Addresses were also left a fixed time after the last, so a shared stall put all calls in step, and packets took 12.8 s to calm. They now keep a beat of their own.

## At full scale

[results.md](results-to-833328a.md#the-fleet) has the runs. Eight light calls in 178,676 were still late, and none of them had been refused. Those runs came before
the mends for 746 and 858, which fit that symptom, but we did not trace the eight or repeat the runs.

**Memory is the miss.** We had reckoned on 12.5 GB, from a profile at 0.03. Under a limit of 14 GiB the run reached 18 GB, spent its time collecting, and was stopped at 15 minutes.
The largest parts are each party's relays and links, at about 290 bytes each, and there are 700,000 parties.
Huge pages saved 18% of the CPU in one pair of small runs. The router makes less garbage, and a relay keeps its listeners in lists and not maps. None of it was enough: [fleet-memory](fleet-memory.md) goes on from here.

**The herd's cost** is 3.4 points. A light call sends 25 packets a second, so it takes 1.3 s to see six holes, and about two bad seconds are spent before it flees.
The rest is mostly 4G outages that are too long for a frame that goes by another continent. Fleeing a home that lags did little for it, and we did not tune the test for holes to light calls.
