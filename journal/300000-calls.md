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

## The runs

They were virtual machines of 4 to 8 cores, each process limited to 20,000 files. Their traffic went through tunnels that used their own cores, and their hosts took up to 30% of their CPU at times.
[Thin calls and bundles](bundles.md) leave much unshown.

**1. Five machines, 18,000 calls, `10a9e8ca`. Void.** A calm call sent 24.5 packets a second, as was predicted. But one machine with all ten relays was three quarters full at 440,000 a second, and tipped over before the cut.
The shim then queued for 20 s, so every call searched, and sent 3.5 times as much. We had guessed that a machine would hold four full relays. It holds one or two, and a generator 4,000 calls.

**2. An eighth: 37,500 calls on 23 machines, `cb901f31`. Void.** We gave the coordinators 4 cores and 4,096 connections, and ramped in 30 s, not seeing that this is 1,250 calls a second: more than the whole target.
Their machines stayed full while they answered fewer and fewer Hellos, and under 13,000 calls got a seat. One cause was the product's: at a full door, a crowd from a few addresses closed its own handshakes.
The judge also passed several goals on no records at all.

**3. The same on 25 machines, with 8 cores for each coordinator and a ramp of 140 s.** Generators or shims were over 100 ms behind in three seconds, by up to 136, so by our own rule it is void too.

| | |
|---|---|
| The cut | 7,839 calls resumed, none late. p99 1,038 ms, slowest 1,241 |
| The degraded region | **497 of 4,618 were late, by up to 25 s,** and 115 other calls had a gap |
| Set-up, p99 | 1,277 ms; 1,699 in the worst 5 s; 2,982 around the election |
| 31,595 reports and 180,678 webhooks | None lost, doubled, false or late. No relay was over capacity |
| A coordinator | 1.9 cores, and 0.7 more in its tunnel |

The region that had returned refused moves for minutes, so the next fault found too few seats. [The causes](late-in-a-fleet.md) were the product's.

**4. The same with those mended, on 27 machines, `86be3587`, another seed. Void:** the host took 30% of one generator's CPU, and the rig fell up to 3.7 s behind.

| | |
|---|---|
| The cut | 8,124 calls resumed, none late. p99 1,126 ms, slowest 1,364 |
| The degraded region | 34 of 4,320 were late, by up to 3.2 s |
| Other gaps over 1.5 s | 3,298. We take most for that generator's, but did not trace them |
| Set-up, p99 | 3,126 ms |
| 31,513 reports and 180,792 webhooks | None lost, doubled, false or late. No relay was over capacity |

**5. The question that run 4 left:** were its 3,298 gaps and 34 late calls the rig's, or the product's? One machine holds a fifth of that load. So the eighth is run once more, on another seed, with 14 generators in place of 12.

**It was void again, and worse** (29 machines, `e63909b3`). We had guessed that the generators were short, but the busiest relay's machine was 80 to 94% full throughout. A generator or shim was over 100 ms behind in 51 seconds of 100, by up to 828.

| | |
|---|---|
| The cut | **32 of 8,032 were late.** p99 1,364 ms, slowest 1,817 |
| The degraded region | **42 of 4,176 were late,** by up to 5.3 s |
| Other gaps over 1.5 s | **1,319.** The three calls that the judge printed all used one relay, `oregon-1`, and found the others full. The rest were not traced |
| Set-up, p99 | 3,832 ms |
| 31,276 reports and 179,466 webhooks | None lost, doubled, false or late. No relay was over capacity, and no call was dropped untold |

So the question is still open. A next run should give each shim a machine apart from its relay's, so that the rig takes none of the relay's CPU. The five runs took about 75 core-hours.

**6. The question that run 5 left:** does the eighth hold when no relay's machine is full? One machine holds a fifth of that load. Each relay and its shim now get 8 cores, and the generators go back to 12.

**It was void, but this time the misses were traced** (28 machines, `885941cb`), since every machine logged the CPU that its host took. We had guessed that spare cores would help. They do not when half are taken away.

| | | Cause |
|---|---|---|
| The cut | **337 of 7,717 were late.** p99 1,821 ms, slowest 2,167 | 336 of them had turned to `mumbai-1`, whose host took 46% of its CPU in those seconds |
| The degraded region | **4 of 4,097 were late,** by up to 2.6 s | Not traced |
| Other gaps over 1.5 s | **163,** of up to 12 s | 156 had left `oregon-1`, whose host then took 47%, for the degraded relay. That choice was [the product's bug](late-in-a-fleet.md#a-call-left-an-ailing-relay-for-a-useless-one) |
| Set-up, p99 | 921 ms; 2,535 in the worst 5 s; 4,636 around the election | |
| 31,369 reports and 179,974 webhooks | None lost, doubled, false or late. No relay was over capacity | |

**7. The question that run 6 left:** what is the largest size that holds on such machines? One machine was void at 7,500 calls. At half of the eighth, 18,750 calls, a relay's machine can lose half of its CPU and still keep up.

**Void again** (23 machines, `299e234e`). The hosts were busier than before: they took up to 36% of a relay's CPU and 55% of a generator's, and the rig was over 100 ms behind 44 times, by up to 317.

| | |
|---|---|
| The cut | **1 of 4,000 was late,** by 6.3 s. p99 1,081 ms. The 32 whole or paced calls took at most 818 |
| The degraded region | **4 of 1,966 were late,** by up to 5.5 s |
| Other gaps over 1.5 s | **8,** of up to 15 s |
| Set-up, p99 | **2,523 ms,** and 1,816 around the election. Of the 83 other calls that took over 2 s, 82 had been refused by a relay, while the cut left 20,000 seats for 18,800 calls. For calls that were not refused it was 633 |
| 15,631 reports and 90,031 webhooks | None lost, doubled, false or late. No relay was over capacity |

The records of 13 calls had such a gap, and we read seven. Six went to the degraded relay, stayed there or went back to it. One of those had left an ailing relay, so that mend is not whole: it acts only once the far relay has answered.
The seventh asked no other relay for 5.5 s after the cut. It had just had a stall of 2 s, and we guess that it had spent a thin call's budget for requests.

We stopped there. Halving the calls did not buy a valid run, since what the hosts take varies more than that. The last two runs took 35 core-hours.

## Why the target was not run

It could not have answered the question.

- **The coordinators would not fit.** At an eighth, each used 2 cores and 0.8 in its tunnel, and these machines have at most 8. Longer calls would ask less of them: we reckon that 150,000 would then fit.
- **One slow machine voids a run,** and among a hundred there would be several. A short trial must first find and replace them.
- **The eighth has yet to pass.**

## The coordinators alone

Five of 4 cores each on one idle machine, with the load on 12 more, in turn. `ea915732` has the first of [the mends](coordinators-at-scale.md), and `cea33c31` all.

| | `ea915732` | `cea33c31` |
|---|---|---|
| 75,000 calls (`scripts/throng 0.25`): cores each; set-up p99 | 2.98; 1,102 ms | 2.79; 403 ms |
| A herd of 30,000: all are in | 31, 34 s | **43, 41 s** |
| False answers of "no majority" in that herd | 25,696; 241 | none |

**So the later mends made this herd slower,** though they made smaller ones faster on one core. Every door stayed full, at 16,384 connections, and 57,000 to 73,000 tries failed to connect.
At `1287bc51`, between the two, neither that herd nor 90,000 calls finished in 70 s. Each party still opens a connection to all five.
