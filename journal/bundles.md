# A large run sends its packets in bundles, and a shim stands for the distance

**Problem.** 300,000 thin calls send relays about 7.5 million packets a second, and get 9.5 million back. After a region's loss that is
115,000 in and 150,000 out for each relay, where a virtual machine's network carried about 90,000 ([fleet-swamp](fleet-swamp.md)).
And the machines that played the lost region's calls took all of the failover, and were themselves the cause of late calls ([fleet-real](fleet-real.md)).

## Decision

`scripts/fleet` runs one machine's part, and `scripts/fleet-here` runs them all in network namespaces.

- **Bundles.** A generator sends each relay machine one datagram every 5 ms. A shim there gives the packets to the relays one by one, on loopback.
  Each party has its own address in 127.0.0.0/8, by `IP_PKTINFO`, so the shim needs one socket for each relay, and no connections.
- **The shim holds each packet for the scenario's distance,** and applies its cuts and degradings. So any generator can play any region, each takes
  an even share of a failover, calls can span regions, and all of a region's relays go in the same instant. The machines are cut off too, for the coordinators' sake.
- **Each party lives its whole life** toward the coordinators, by `proving/throng`: its own connections, watches, check-ins, a signed report, and a `DELETE` for its call.
- **One machine collects** the webhooks and every record, and `harborline load judge` gives a line for each goal. A run is void if a generator or shim was ever 100 ms behind.
- One thin call in a hundred can be *paced*: it beats as often as real media. Those and the whole calls give p99. A thin call takes 560 ms just to notice, and is held only to 1.5 s.

| Option | Why not |
|---|---|
| A bundle every 2 ms | 50 generators would send each relay machine 25,000 a second, of 20 packets each. At 5 ms it is 10,000. On paper only. |
| A bundler or a shim for each core | Eight times the datagrams. |
| Distance from the machines' own network | A generator is then tied to its region, and a hit call sends five times as much in its first second. |
| Polling a calm router at every other beat | About 15% of a generator's CPU, by its profile, and the router would no longer keep its own time. Not built. |

## What it costs

On five busy hyperthreads, 1,875 calls cost the generator 1.3 to 1.4 cores, where 1,000 without bundles had cost 1.35. System calls fell from 47% of that to 8%.
Half of the rest is the product's router, waiting for memory. **We had hoped for 1,800 calls a core, and got 1,400.** Huge pages made no difference that we could see.

Our first runs collapsed, with generators up to 50 s behind, and so did six of six at 15,000 calls on 32 cores. Each party of the ramp opened five TLS watches while the doors had room.
Those goroutines starved the routers, so new parties could not meet, so they waited at all five coordinators, on more connections.
Now the ramp's parties share connections until 0 s and decline watches by TCP, as nearly all would at full size. Those that will file no report make no key.
A worker never waits for a connection's lock. Only the first of these was measured alone: from 31 s behind to 0.45 s.
A wrong guess was to fire at most 10 ms of overdue timers between readings of packets (`7fa9a95d`). A worker whose packets took longer than that then never caught up.

On virtual machines of 8 cores, 6,000 calls took 60% of a generator. One machine with ten relays carried 18,000 calls, or 440,000 packets a second in and 560,000 out, at 75%: 2.3 cores were the shim's.
When twelve whole calls had joined it fell behind, and never recovered. The shim's queue could hold 20 s, so every answer was late, and the calls searched at 3.5 times their calm rate.
That queue now holds about 150 ms, and several cores share a relay's parties. Allow 6 cores for each full relay, and 8 for 5,000 calls.

## What such a run does not show

- **Media.** A thin call sends 25 small packets a second, and a real one about 700 large ones. Nothing is learnt of relays' forwarding limits, bandwidth or the kernel's path.
  Only the whole calls have a planner, repair and a picture that can freeze a second time after the move.
- **Real links.** There is no loss, queue or NAT between a party and its relay, only distance, up to 10 ms of the rig's own jitter, and a stall every 45 s. There are no TLS lanes, browsers or direct calls.
- **Network cards.** Packets reach a relay from loopback in bursts, which are cheaper to read. Its limits for each address do not apply to loopback.
- **Parties' places.** The lost region's callers stay connected. A party's distance to the coordinators is its generator's, whatever its region.
- **The ends of the run.** Calls that are up at 0 s were set up over shared connections, and the thin ones that are up at the end file no report. A call's parties dial in the same instant.
- **Thin calls in congestion** ask less often than real ones ([late-in-a-fleet](late-in-a-fleet.md)).
