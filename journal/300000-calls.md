# 300,000 calls with real processes

## The question

**When 80 real relays carry 300,000 calls and a region is lost, does every call resume within 1.5 s, with no cascade?**

One idle machine of 32 cores cannot say. There, `scripts/fleet-here` ran `scenarios/fleet/worldwide-eighth.yaml` with ten relays:

| Calls | Commit | CPU | Result |
|---|---|---|---|
| 15,000 | `ad6311c1`, `67519924`, three runs each | Full | All void: generators were 3.5 to 38 s behind. Each run was better than the last, on either commit, since a new virtual machine is slow to touch its memory. |
| 7,500 | `a11adab9` | Half | 1,550 failovers: p99 992 ms, slowest 1,090. One other gap over 1.5 s. Void: 144 ms behind. |
| 7,500 | `ea915732` | Half | p99 968 ms, and one late at 2,150. One other gap. Void: 208 ms behind. |
| 7,500 | `ea915732`, `cb171a10` | | No verdict: the run ended before its cut was healed, and the judge waited. |

The stragglers were two bugs in the router, and were mended on one machine. But that machine holds a fortieth of the target, with a fifth of a real relay's calls on each.
It cannot show whether 60,000 calls that arrive at once on 64 full relays hold each other up, nor what they then ask of five coordinators that are already busy.

So, on borrowed machines, each step only if the last leaves it open:

1. Five machines: what do a generator, a relay's machine and the network between them carry? That sizes the rest.
2. An eighth of the relays, each as full as at the target.
3. The target, on the fewest machines that the first two allow.
