# Why one thin call in two hundred was late when a region was lost

**Problem.** In small real runs of `scenarios/fleet/worldwide-eighth.yaml`, a few calls took over 2 s to resume, with no refusal. The simulator showed the same, and `--follow` gave each cause.
Unless it says otherwise, a figure here is **simulated**, over seeds 1 to 5, with `--thin --whole 0` and the ramp cut to 12 s. We looked for the causes on those same seeds.

## A region is cut off

`worldwide.yaml` at `--scale 0.008`, cut at 5 s and ended at 12 s. About 2,490 calls are hit.

| Cause | Mend | Calls with a gap over 1.5 s |
|---|---|---|
| | | 13 |
| After a stall, a party had said that its UDP lane was dead. Its peers went on believing that at the new relay, though its media came by that lane. | A lane that is heard is offered. | |
| A thin group spent more than its budget for Presence even when calm, so it could not correct that. | The tight budget holds only in congestion. | 6, with the row above |
| Parties met at two relays, each sending by its own. When the search ended each left the other's, before its invitation had come. | A party stays where a peer's media arrives. | |
| A stall of its own link had used up a thin party's budget for Pings, and the relay died soon after. | That budget too binds only in congestion: for a minute after two holes in the media. | 0, with the row above |

The first and third are the product's, and need only a lost Presence to hit a real call. The budgets bind only thin calls.

## A region turns slow

With 20% loss and 150 ms, as in `herd`, thin calls do not move at once: six packets a second show too few holes. In a real run 87 of 136 left, in a median of 5 s.
So `worldwide.yaml` adds 600 ms, at which nothing plays and every call must go. We chose that after trying 450 ms, which often raises no alarm in a thin call, as it would in a real one.

`worldwide-eighth.yaml` at `--scale 0.05`, slowed at 4 s and ended at 20 s. 990 calls are hit.

| Each row adds to the last | Gaps over 1.5 s; the longest, at 450 ms | At 600 ms |
|---|---|---|
| The mends above | 79; 14.8 s | |
| A light party tells its router of late media, as an endpoint does | 55; 15.4 s | |
| **A call in which nothing plays may flee again** after 3 s, not 15 | 32; 7.8 s | 9; 5.7 s |
| A light party stops preferring a relay by which beats come too late, as the planner would | | 1; 1,528 ms |

## On separate machines, a tenth were late

With all that, 37,500 real calls on ten relays rode out the cut with none late. But 497 of the 4,618 in the slow region were late, by up to 25 s, and the region that had come back refused 800 moves a second.
Our simulated runs had slowed a region with no cut before it, and their refuges were never busy.

| Cause | Mend | Simulated |
|---|---|---|
| A relay remembers a seat for a while. It took all that a returning call had sent elsewhere for its own loss, and so kept a limit in mind for two minutes. Thin calls send too little to outvote those that return. | A party's sample begins afresh when it is seated again. | 1,086 refusals by that region, and then 0 |
| A refuge that lagged for a moment under the herd was fled, for the only other relay with a seat: the slow one. | A relay that has lagged too is no refuge. | |
| The call asked only once in a spell of late media whether its relay was to blame. | It asks every 3 s. | 38 long gaps in 990 calls, and 5 with both |

For the last two, two other regions lag by 120 ms for a second, just after the flight. We inferred them from the late calls' stories, and did not measure them apart. The second has no test of its own.
On the 500 calls of seed 550101, bad seconds were 0.24 ± 0.16 points under `ac4ebfca`'s, where they had been 0.27 under shortly before.

## A call left an ailing relay for a useless one

In the sixth run across machines, one relay lost half its CPU and said that its health was low. Its calls still played. The only relay with room was the one that had been slowed by 600 ms, which knew nothing of that and had full health.
156 calls went there, and had gaps of up to 12 s. Simulated relays never ail beside a slow region, so we had not seen it.

There were two ways there, and neither looked at the round trip that the call had just measured.

| Option | `TestACallLeavesAnAilingRelayOnlyForOneWhereItCanPlay` |
|---|---|
| Better health counts only if the other relay is near enough to play | Still fails. The call tries the ailing relay's neighbour, shuns the one that it left, is refused, and takes whatever is not shunned. The real calls' stories had that refusal too, and we had read past it. |
| **The same test also when a refused move looks for the next relay** | Passes. A call still moves to a relay 120 ms away, and no longer to one at 200 or 330. |
| The test for every move | Not built. A party reckons the way from its own round trip, which overstates it when the relay is beside the peer, and a flight across an ocean must not be held up by that. |

On 100 calls over recorded links (seed 550101), no figure changed.

## The gaps in `scripts/swamp`

62 of 577 real calls had a gap over 1.5 s. **The script's relays declare more than their machines can take.** Each has 80 seats, and a firewall that passes 1,350 packets a second, which is 56 calls.
The cut fills the nearest to 80, and 44% of all packets are dropped for as long as it lasts. Thin media has no repair, and cannot slow down. Of the simulated calls that we looked at, most had not been hit.

| Packets a second that a machine takes | Calls with such a gap, on five seeds |
|---|---|
| 1,400, before the router's mends | 24, 36, 6, 11, 20 |
| 1,400, after them | **56, 46, 37, 31, 37** |
| 1,400, if requests from before the congestion do not count | 78, 61, 53, 52, 53 |
| 1,400, with no budget for Pings at all (one seed) | 231 |
| 2,000, which is what 80 seats need | 0, 0, 0, 0, 0 |

So the mend is the operator's: declare what the machine carries. **Our change doubles these gaps,** since the budgets now begin a second or so into a swamp. We took that, because it costs no real call
anything, and thin calls now fail over by the same rules as real ones. When congestion was remembered for only 10 s, the swamped fleet still dropped 7% of its packets 35 s after the heal, and its test failed. With a minute all five seeds drop none.

## Checks

On a seed that we had not looked at (77), at `--scale 0.08`, 5,115 calls were hit by the cut. None was late: p50, p99 and slowest were 703, 975 and 1,220 ms.
On 500 whole calls over recorded links (seed 550101), bad seconds changed by +0.07 ± 0.07 points against `ac4ebfca`, other work since then included.

**The slow region is not wholly mended.** With that seed and scale, 3,387 calls were hit, and resumed in 685 and 921 ms at p50 and p99. Three had a gap of 2 to 2.8 s. One had just begun, one had a stall at that moment, and one was a group of four. We did not mend them.

The outside `region-loss`, `herd` and `surge` were run once each, at `--scale 0.05` with seed 21, and kept every promise. The slowest failovers were 1,245 ms of 3,299, and 905 ms of 2,401.
In `surge` set-up took 1,738 ms at p99, and one call was never seated. **They were not run at full scale.** Each took 550 to 670 core-seconds, so about 3.5 core-hours in full.
Thin calls cost more than fluid ones, not less, since their ramp is 180 s and they never slow down.
