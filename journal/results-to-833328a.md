# Every run measured up to 833328a

The [current figures](../docs/results.md) replace these. "Now" is the commit that each section names.

Each section names the commit that it was measured at. The sender is the same from `0d222af` on; later commits mend slots and messages, and save memory.
`008c406` had the first sender, and `baseline` is `3b7ce7a`, the first whole system. Bad seconds are *avoidable* ones: those in which the link had room.
`population`, `scoreboard`, `link/`, `recorded/`, `calls/`, `floor/` and `fleet/` are outside tools and scenario sets, whose recordings we may not ship;
[scenarios/](../scenarios) and `sweep --population` have our own in the same format.

## What the bug fixes cost

The other sections are from before [the fixes](README.md#bugs) that followed `a965b38`. These figures are from an idle machine of 32 cores, with three runs of each commit in turn.
They are at `5e34a02`, on seeds from 53100001, 53200001 and 53300001, which nobody had tuned on. An earlier comparison, at `324df1d` and on other seeds, is in brackets.

| Calls with a broken promise | `a965b38` | now | must |
|---|---|---|---|
| `audit/open/severe-both-ways-relayed.yaml`, 134 calls a run | (7, 5, 5) | (2, 3, 1) | none |
| `sweep --cliffs 334` | 2, 0, 2 (1, 2, 1) | 0, 1, 1 (0, 0, 1) | none |
| `sweep --faults 1000` | 1, 0, 0 (3, 0, 2) | 0, 0, 0 (0, 1, 1) | none |
| `sweep --chaos 400` | 38, 30, 30 (34, 32, 37) | 30, 22, 24 (28, 33, 33) | none that a sender could pass |

At `4196dc93`, `sweep --faults 10000 --seed 61700001` had **3 late failovers,** of 1.53, 1.73 and 2.15 s, where none are allowed. The median was 333 ms, and the 99th percentile 553.
Nobody had tuned on that seed. A second run, after the mends of T3h, R15c, R15d, F2f and F2g, had the same three. They were not traced.

A picture is [held down after a failover](bugs/late-failovers.md), so the short calls of `--faults` have 15.0 to 15.9% bad seconds, where they had 10.9 to 12.1.
Each commit is judged by its own checker, and the newer is stricter. [The floor's figures](floor-figures.md) have more cases.

On a satellite the fixes cost 1 point of bad seconds in our call of two, and 2.5 points and 3% of the bitrate in our group. Random calls gained 1 to 4 points.
These are simulated, at `4196dc93`, on seeds from 61100001, 61200001 and 61300001. No promise broke at either commit.

| `harborline sweep`: bad seconds, % | `a965b38` | now |
|---|---|---|
| `scenarios/calls/geostationary.yaml --seeds 20` | 5.7, 5.5, 6.4 | **7.1, 7.0, 7.0** |
| `scenarios/groups/geostationary.yaml --seeds 20` | 5.5, 5.5, 5.7 | **7.9, 8.4, 7.9** |
| the kbit/s of its stream with the most bad seconds, which is now another stream | 1,984, 1,990, 1,950 | 1,208, 1,183, 1,194 |
| the kbit/s of all its streams, and of each call's thinnest (first seeds only, at `e854c6d4`) | 1,901 and 1,187 | **1,850 and 1,118** |
| `scenarios/recorded-style/satellite-*.yaml --seeds 20`, whose links are short | 0, 0, 0 | 0, 0, 0 |
| `--satellites 100` | 14.8, 20.4, 21.3 | 13.9, 16.3, 17.3 |
| the worst 5% of those | 71, 96, 100 | 55, 71, 83 |

The group's loss bisects to `57704954`: once a direct path is open, a relay's word that it has the peer's slot no longer counts as having met there (`Met` in `route/candidate.go`), as another device may have that slot.
So the party on the satellite changes between the direct path and the relays several times as it joins. Its own streams, which its uplink always held near 1,200 kbit/s, now have the most bad seconds: no stream lost two fifths.
With that condition taken out, the first seeds give 6.1% bad seconds and 1,901 kbit/s. It stays, as it is part of [a fix](slots.md). The call of two is the same without it, and its loss was not traced.

| `bench reports --steady 15s --burst 60000` | `a965b38` | now |
|---|---|---|
| p99 at 5,000 a second | 93.4, 21.8, 15.3 ms | 20.1, 22.1, 22.5 ms |
| The burst | 4.6, 3.3, 2.3 s | 2.9, 2.6, 2.7 s |
| No acknowledgement, leader paused | 1.2, 1.4, 1.2 s | 1.1, 1.2, 1.2 s |
| No acknowledgement, leader killed | 0.6, 1.5, 1.0 s | 1.1, 1.1, 1.1 s |
| The slowest report then | 0.7, 1.6, 1.1 s | 1.2, 1.2, 1.2 s |
| No acknowledgement, leader restarted beside a dead node | 1.8, 2.0, 2.1 s | 1.4, 1.3, 1.4 s |
| Refill, thousands of reports a second | 112, 111, 124 | 83, 82, 95 |
| `bench relay`, calls for one core in the kernel, at `92962d1` | 577, 609, 672 | 688, 625, 593 |

After the last fixes of the store, at `38ea1fa8`, its p99 was 18.6 to 19.8 ms for 14.3 to 16.9, and it refilled 74 to 80 thousand reports a second for 116 to 142. The whole benchmark took 8% more CPU.
The burst took 2.6 to 3.0 s, and a killed or paused leader 1.1 to 1.2 s.

Those coordinators are near each other, and hold no stays. [Far ones elect more slowly](bugs/slow-elections.md).

## Where we stand

| Goal | State | Next |
|---|---|---|
| Realistic calls | Better, but short of the musts: 12.1 to 12.9% against 11 | Fewer false alarms of a dead relay, a vouched clock on phones, and one thread for a party |
| Browsers and phones | Every must but one: 0.31 of Chromium's bad seconds, against a quarter | Lose less sound; run on a phone |
| Reports | Every must | |
| Wrong answers and open doors; the audit | See the README's [known issues](../docs/known-issues.md), and [the audit's record](audit-runs.md#what-is-still-broken) | |
| The fleet | **Not finished:** 100,000 real calls kept every promise, and 150,000 stormed. Its cause is [mended](bugs/swamped-fleet-never-recovers.md), as shown on one machine | Run 150,000 again, and the full-scale simulations on three seeds |

## Promises that are still broken

These are bugs, not misses. [promises.md](../docs/promises.md) has the audit's record.

| Promise | Where it breaks | Repeat it |
|---|---|---|
| Failover in 1.5 s | 133 of 2,614 realistic calls whose relay is hit; with the fault never applied, 111 of 2,613. 3 of 10,000 single faults. And 171 of 2,000 random calls, or 18% of those that are hit. [Causes](listening.md). | `harborline sweep --chaos 2000 --seed 8800001` |
| Failover in 1.5 s, and no call dropped untold | When relay machines are swamped, searches keep them so: [150,000 real calls](#real-processes). Without that, 8 of 178,676 simulated light calls, and some whole calls on 4G links. | `harborline sim fleet/region-loss.yaml --seed 1002`, at `0cb7d1b` |
| The floor | When a link falls into severe loss both ways at once: 12 of 200 relayed calls, 2 of 200 direct ones and 3 of 1,000 random cliffs, [at `c89507d`](#the-floor-shared-links-and-the-guards). | `harborline sweep audit/open/severe-both-ways-relayed.yaml --seeds 200` |

## Realistic calls

Simulated two-way calls over real recordings, each scored as its worst stream by the outside judge. **Every must on bad seconds and blank calls is missed.**
Those on smoothness, sound and late failovers are met. [The journal](last-points.md) has what we tried, and where the rest is.

    population --calls 1000 --seed S TRACES out/pop    # also with --plain-encoder, and with --relay-faults
    scoreboard bin/harborline out/pop                  # and with --sham

`008c406` and `c89507d` ran alternately on an idle machine. The musts are for seed 1; nobody had used seeds 2011 and 2012.

| 1,000 calls each: seeds 1, 2011, 2012 | `008c406` | now | must | aim |
|---|---|---|---|---|
| Bad seconds, %: mean | 14.7, 15.6, 14.9 | **12.3, 12.9, 12.5: missed** | 11 | 7 |
| worst 5% | 69, 73, 63 | **63, 64, 57: missed** | 52 | 35 |
| three or four parties | 25.8, 25.3, 22.9 | **17.7, 18.4, 16.2: missed on two** | 17 | 10 |
| two networks | 18.3, 19.4, 18.8 | **12.5, 12.6, 12.5: missed** | 11 | 6 |
| a pair with one party in the field, which is 60% of calls | 8.4, 8.5, 9.0 | 8.2, 8.1, 8.7 | | |
| a pair with both in the field | 24.2, 26.0, 25.0 | 21.7, 22.0, 21.1 | | |
| with `--plain-encoder`, seed 1 | 23.5 | **14.1: missed** | 14 | 9 |
| Blank calls, % | 6.2, 6.2, 5.5 | **5.5, 4.8, 5.0: missed** | 2 | 0.5 |
| kbit/s | 1,170, 1,114, 1,155 | 1,179, **1,124,** 1,164 | 1,150 | 1,250 |
| `harmonic_fps` | 17.4, 17.3, 17.3 | 22.2, 22.0, 22.3 | 20 | 23 |
| `speaker_dry_pct` | 6.6, 6.7, 6.6 | 4.1, 3.9, 3.9 | 5 | 3.5 |
| `speaker_delay_ms` | 196, 200, 199 | 241, 245, 243 | 260 | |
| Calls with a late failover, of about 26 that are hit | 4, 6, 4 | 2, 5, 0 | | |
| Calls that break another promise | 0, 0, 0 | 0, 0, 0 | 0 | |
| Late failovers with `--relay-faults`, of the calls hit | 11.5% | 5.1% (133 of 2,614, on 3,000 calls of seed 2001, each ended 8 s after its fault) | 7 | 2 |
| those, less the same with `--sham` | 3.2 points | 0.8 (111 of 2,613), which chance moves by more than the margin | 1 | 0 |

No aim is reached. **The commonest call is hardly better than before.** The gain is in groups, second networks and calls with both ends in the field. Sound comes 45 ms later.

`baseline` ran alternately with it too, on 600 calls each of seeds 2013 to 2015. **With these, the bitrate is under 1,150 on four draws of six.**

| | Bad seconds | Worst 5% | Groups | Two networks | Blank | kbit/s | `harmonic_fps` |
|---|---|---|---|---|---|---|---|
| `baseline` | 23.1, 20.4, 20.3 | 95, 89, 92 | 43, 38, 38 | 36, 31, 27 | 16.7, 15.5, 15.8 | 1,084, 1,113, 1,128 | 14.2, 14.5, 14.8 |
| now | 12.4, 12.1, 12.8 | 64, 51, 70 | 18.0, 15.8, 18.1 | 14.0, 12.3, 14.4 | 6.0, 4.3, 4.7 | 1,107, 1,118, 1,138 | 22.1, 21.9, 21.7 |

**Prediction itself buys 5.7 points.** On seed 1, `--controller reactive` has 18.0% bad seconds and 15% blank calls.

**The lab is 1.5 points from `sim`,** where 2 are allowed: 15.0% against 13.4%, and 1,071 kbit/s against 1,061, on 60 calls of seed 2005 (`scoreboard --how lab`), each played once on a busy machine.
Single calls differ by far more, one by 46 points. No promise broke.

From the repository alone, over generated traces, `harborline sweep --population 1000` has 8.6% bad seconds, 50% for the worst 5%, and 23.7 `harmonic_fps`. 175 of its calls miss a guard.

**The satellite figures rest on more than the scenario format gives.** Our runners tell a party the least delay of a link that they declare long, as well as that it is long.
With the default of 238 ms, `calls/satellite` has 20% bad seconds and not 4%, and the population 0.2 points more. [Why](security-reviews.md#the-runners-tell-a-party-more-than-that-its-link-is-long).

## The floor, shared links and the guards

Simulated, at `c89507d`, on seeds that we did not tune on. **The floor still breaks when loss strikes both ways:** 15 of those 17 calls have a gap of 1.0 to 1.5 s,
and two play 94 to 95% of their audio. [Why, and what we tried](severe-loss.md).

| `harborline sweep`: calls that break the floor | `008c406` | `37710a5` | now | must |
|---|---|---|---|---|
| `floor/severe-three.yaml --seeds 200` | 40 of 40 | 0 | 0 | 0 |
| `audit/open/severe-relayed.yaml --seeds 200` | 2 | 2 | 0 | 0 |
| `audit/open/severe-both-ways.yaml --seeds 200` | 1 | 9 | **2, missed** | 0 |
| `audit/open/severe-both-ways-relayed.yaml --seeds 200` | 48 | 149 | **12, missed** | 0 |
| `--cliffs 1000` | | 26 | **3, missed** | 0 |

Twenty calls behind 30 Mbit/s with 3% loss may have no gap over 1.5 s. Set `queue_bytes` in the file, and see each stream with
`harborline sim scenarios/shared-link/twenty-calls.yaml --seed N`, for N from 1001 to 1005. One seed that we tuned on reached 1,414 ms behind the shortest queue.

| The link's queue | 20 ms | 100 ms | 800 ms |
|---|---|---|---|
| The longest gap | 889 ms | 653 ms | 234 ms |
| Bad seconds, over all streams | 37.8% | 1.2% | 0.6% |

Of the population's 1,000 calls of seed 1, 66 miss a guard, and 77 did at `008c406`, each by its own `sweep`. Overflow is 40 (it was 53), TCP 17 (15), audio alone 12 (13) and wire 0 (2).

The hand-written scenarios are means of three seeds, with no promise broken. `008c406` had five seeds, and was better on most rows.

    harborline sweep link recorded calls --seeds 3 --peers peers.tsv

| Bad seconds, unless it says otherwise | `008c406` | now | must |
|---|---|---|---|
| `link/clean` and `steady`; `speaker_delay_ms` on the first | 0 | 0; 74 ms | 0; 140 ms |
| The other nine of `link/`; of those, `stale-cliff` | 1.57%; 7.24% | 1.92%; 8.62% | 3%; 10% |
| `recorded/`, where Chromium has 54.1% | 3.19% | 3.76% | 5.4% |
| its time frozen, kbit/s and median delay | 7.93%, 1,359, 134 ms | 8.66%, 1,283, 207 ms | 9%, 1,280, 220 ms |
| `calls/fade`, `shared-with-tcp`, `satellite` | 0, 0.34%, 3.79% | 0, 0, 4.02% | 2%, 10%, 7% |
| `relayed` | 0 | 0 | 0 |
| `direct-sours`, `drain` | 1.38%, 0 | 1.15%, 1.72% | 2% |
| `handover`, `region-down` | 1.03%, 1.72% | 1.72%, 1.72% | 4% |
| `relay-faults`, `relay-faults-stale` | 0, 0 | 1.72%, 8.05% | 6%, 12% |
| `four-uneven`, `walk-in` | 1.03%, 0.73% | 1.72%, 0.61% | 7%, 5% |
| `handover-stale`, `udp-blocked` | 6.21%, 0.34% | 8.62%, 3.45% | 10% |
| Scenarios that miss a guard | 0 | 0 | 0 |

## Failover

Failover is judged by the strict rule, at `0d222af`.

| `harborline sweep` | `008c406` | now | must |
|---|---|---|---|
| `--faults 10000 --seed 7100001`: late calls; the slowest | | **3, missed;** 2,084 ms | none |
| their median | | 336 ms | 350 ms |
| `--chaos 2000 --seed 8800001`: late calls | 218 | **171, missed** | 160 |
| those that break another promise | | 0 | 0 |

## The deadline and the playout

[No playout](playout.md#playout-for-a-person) reaches the aims for smoothness and sound with the arrivals that we have.

A frame of the worst stream is taken to be 63 ms older than it is, which costs 2.3 points. We meant to win those back, and **did not**:
all but 5 ms is [the links' own least delay](deadline.md#how-tight-can-it-be). Only a clock that is vouched for removes it.
With default options no frame was late in `audit/open/lopsided-jam.yaml`, nor in `harborline sweep --jams 600 --seed 11001`.

## The relay

Real processes on an idle machine with 32 cores, over veth. Every run is given: three each, `008c406` and `c89507d` alternately.

    sudo harborline bench relay --cores 1 --compare=false --duration 1500ms --relay-flag=--path=kernel    # or --coturn
    sudo harborline bench relay --cores 10 --calls 2500 --surge 2500

| | `008c406` | now | must | aim |
|---|---|---|---|---|
| Calls on one core, kernel path | 751, 656, 703 | 656, 609, 703: 0.93 of it | 0.9 of it | |
| Against coturn, which carried 119 to 148 | 6.1, 4.7, 4.8 times | 5.1, 4.7, 5.9 times | 4 | 8, **missed** |
| Admitting 2,500 calls beside 2,500 | 151, 123, 110 ms | 196, 224, 218 ms | 250 ms | 100 ms, **missed** |
| p99 meanwhile; memory | 0.7 to 3.0 ms; 79 MB | 0.8 to 1.5 ms; 96 MB | 5 ms; 250 MB | 1 ms; 100 MB |

Again at `9f8b1b3`, after the last change to admission, on a noisier machine: 625, 640 and 774 calls on a core, and admission in **255 (missed)**, 210 and 185 ms.
`008c406` was given the mended search: its own [took the load generator's limit for the relay's](relay-benchmark.md#why-another-machine-gave-31-to-39-times-coturn).
On earlier commits, 21 searches gave 4.4 to 6.7 times coturn, and 5,000 calls took 11 cores (must 12). The portable path carried 161 calls on a core, **which misses** its 2 times coturn with 1.5 to 1.7.

**A native party takes 7.3 to 8.8% of a core, which misses the 5%.** At `008c406` it took 10.9 to 13.2%. That is the whole of `harborline call` at 2.5 Mbit/s each way on loopback,
with its synthetic camera and live view. Pinned to one core it takes 5.1 to 5.8%. [About half is the kernel's](last-points.md#a-partys-share-of-a-core).

The portable path spends 97% of its time in the kernel's UDP code, so there is little left in Go to
remove; [the attempts](relay-forwarding.md). One flood in six cost the calls beside it 3.08% bad seconds, where it should cost nothing.

## Reports

At `e3fb2d1`. Three real coordinators with fsync share a virtual machine of 8 cores with their clients. Three runs on each of two machines, alternately with `008c406`; median and worst.

    harborline bench reports --steady 15s

| | `008c406` | now | must |
|---|---|---|---|
| p99 at 5,000 a second | 17 ms (24) | 25 ms (**196, missed once**; the other five had 19 to 29) | 50 ms |
| A burst of 120,000 | 5.3 s (7.6) | 9.9 s (**21.5 and 16.4, missed**; the other four took 9.3 to 10.0) | 15 s |
| Writes resume, leader paused; killed | | 0.92 s (1.29); 1.39 s (1.96) | 3 s |
| Memory | | 619 MB | 1 GB |

Elections have since been made slower, to [keep a leader on a full link](bugs/full-link-stopped-the-store.md): writes resumed in 1.2 to 3.0 s, and [now do in about 1.3 among near coordinators](bugs/slow-elections.md).

On an idle machine of 32 cores, at `c89507d`, three runs met every must: p99 13 to 15 ms, the burst in 4.3 to 5.2 s (`008c406`: 3.4 to 5.2), and writes back within 2.3 s.
Each miss above was the first run on a machine that had just started. On two other machines `008c406` went first, and missed too: 65 and 70 ms, and 18.9 s.
**A burst takes nearly twice as long as it did.** It uses all 8 cores, and each token is now signed: making and checking those is a quarter of the work.
Six runs at `79c94dc` took 8.9 to 12.2 s and once 33.6, which led to [a mend](jammed-reports.md#a-slow-burst-grew-slower). One of them did not finish its refill:
an outgoing connection had taken the wiped node's port, which the bench now avoids. Memory with 10 million reports (`--fill 10000000`) was 719 MB before the redesign, and was not measured again.

### Across oceans, and for 30 days

At `79c94dc`, on three virtual machines of 4 cores, 120 ms apart, with 2% loss each way, an MTU of 1,500 and CUBIC. A fourth, 1 ms from each, ran the clients.

    harborline bench reports --url $URL --keys keys --rate 2500 --steady 10m
    HARBORLINE_SEALED=100000000 go test ./internal/proving/reportlab -run '^$' -bench Sealed -benchtime 2000x -v -timeout 3h

| | before | reached | must | aim |
|---|---|---|---|---|
| 2,500 a second for 10 minutes: p99, one run | it stops | 404 ms; the slowest took 1.1 s | 1.5 s | 500 ms |
| Writes resume after the leader restarts, with another node long dead: the worst of three | never | 3.5 s | 10 s | **3 s, missed** |
| Refill under that load, a second, from start to ready: each follower; the leader | 3,300 | 77,000, 79,000; 63,000 | 50,000 | **150,000, missed** |
| Bytes for each sealed report: short names; all UUIDs | | 125; 279 | 300 | **120, missed** |
| Reading one sealed report among 100 million: p99 of 2,000, one run | | 97 ms; median 36 | 500 ms | 100 ms |
| Memory on a node, with up to 2.1 million reports in Raft | | 567 MB | 1 GB | |

While the three nodes were wiped in turn, p99 was 2.3 s. Through the three restarts it was 4.2 s.

For the reads, all 382 files were full, and one in eight had UUIDs. One coordinator of 8 cores read them from gofakes3 on another machine, 1 ms away.
It had been given `GOGC=400` by mistake, and [grew to 11.8 GB](store-thirty-days.md#the-files). A coordinator now ignores such a setting. With it unset, among 50 million, p99 was 42 ms and memory 297 MB.

`bench history` ran on three more such machines, at 2,000 requests a second, with reports sealed after 5 s:

| Faults | Acknowledged | Lost; wrong answers |
|---|---|---|
| In 9 minutes: a power cut on each, and on all with one disk corrupt; partitions, one way too; a pause; wiped disks; all disks really filled; hung storage; two restarts beside a dead node, one with an old disk; each disk held to 20 operations a second; the trap with an old disk, and with a wiped one | 419,154 | none |
| The first try at that. Our script restarted a wiped node before its port was free, so it stayed down, and the corrupt disk was a second bad one. The store stayed shut and said so. | 141,128 until then | none among the answers; it could not be read at the end |
| The old-disk trap with the gate taken out, and no sealing | 27,729 | **wrong answers about 561 reports**, as there should be |

Both leaders whose disk was slowed stepped aside within 4 s. When the full disks were cleared, two nodes were ready in 1.5 s and the third in 5.9 s.

The storage was gofakes3, as it is in CI. Before this commit, the tests of sealing were also run against Ceph 16's gateway, from Debian (set `HARBORLINE_TEST_BUCKET`), and reads from it had a p99 of 152 ms on a busy machine.
The example query was run in DuckDB 2.0. The journal has [the network](store-loss.md), [the disks](store-two-disks.md), and [the sums for 30 days](store-thirty-days.md), which are on paper.

## The fleet

**The largest fleet that kept every promise on separate machines had 100,000 calls. At 150,000 it fell into a storm and stayed there.** 300,000 was not run.

Light calls run the product's router, meet false alarms, and know nothing in advance ([journal](light-calls.md)).
Their media is *fluid* in the simulator and *thin* on real machines: small beats in place of frames. Whole calls send every packet.

### Simulated

Full scale is 300,000 fluid calls and 200 whole ones, at `0cb7d1b`, on 32 cores. We ran `region-loss` on two fresh seeds, and `herd` and `surge` on one: **not the three that we meant to.**
The smaller rows are at `ccb1310`, which has [mends](fleet-tail.md) that may bear on the late calls.

    GOMEMLIMIT=40GiB harborline sim fleet/region-loss.yaml --seed 1002    # and 1003; herd and surge with 1001
    HARBORLINE_LONG=1 go test ./internal/proving/fleet -v

| | scale and media | reached | must | aim |
|---|---|---|---|---|
| A relay over capacity, a call dropped untold, a report lost or listed twice | all of these | never | never | |
| Late failovers in `region-loss` | full, fluid | **4 of 65,955 and 1 of 66,244, missed;** p50 511 ms, p99 897, slowest 2,772 | none | slowest 600 ms |
| in `herd` | full, fluid | **3 of 46,477, missed;** slowest 2,050 ms | none | |
| in a 10 s copy of `region-loss` with only the failing region's calls | half, fluid | none of 32,000; slowest 1,174 ms | | |
| `sweep --fleets 200 --seed 3001`, which we mended against; and `--seed 5001`, fresh | small, fluid | none of 6,983 hit calls; **3 fleets break**, in each of which no relay is up for over 3 s. Slowest where seats sufficed: 1,280 ms | none while a seat exists | **missed** |
| Late whole calls in that copy, against the same with `--sham` | 0.03, 1,000 hit whole calls | 19 against 10: 0.9 points. At `0cb7d1b`, on another seed, **1.2**. These are the scenario's links: the population's are [above](#realistic-calls). | 1 | 0 |
| 23 whole calls on 24 seats, at 3% loss | whole | none of 200; slowest 550 ms | none | |
| Seats for each call: calm; at the peak of a region's loss | full, fluid | 1.001; 1.010. The peak is 1.12 in `herd` and 1.23 in `surge`. | 1.03; 1.10 | 1.00; 1.02 |
| Calm again after every relay, or a third of the links, stalls for 1, 3 or 10 s | `deploy/` at a tenth, fluid | 0.6 to 1.4 s | 5 s | 2 s |
| Joins and Hellos a second from a refused call | 40 such calls, fluid | 1.01 and 0.86. The count includes the Joins with which seated calls leave their address, about 0.6. | 2 | 0.5, **missed** |
| `surge`: set-up, p99 | full, fluid | 1,276 ms. 40 calls were never seated; the five that we read had hung up within 0.6 s. | 1.5 s | 600 ms, **missed** |
| `herd`: hit calls refused | full, fluid | 0.05% | 5% | 0.5% |
| `herd`: bad seconds of hit calls over the rest | full, fluid | **3.4 points, missed** | 3 | 1 |
| Moves at p99 for one event | full, fluid | 2 | 2 | 1, **missed** |
| One run: time and memory | full | 7.4 to 8.4 minutes in 33 to 39 GB. Held to 14 GiB it reached 18 GB, and was stopped at 15 minutes: **missed.** After [later cuts](fleet-memory.md), 0.06 of the fleet takes 1.05 GB. *Extrapolated, and not run:* 16.6 GB and 12 minutes, still just missed. An overloaded fleet was not run. | 15 minutes, 16 GB | 5 minutes |

Of the 104 whole calls that were hit at full scale, 3 were late. [Two relays for one call](two-relays.md) cost far calls 4.2 ± 1.7 points of bad seconds, and were taken out again.

### Real processes

`scenarios/fleet/six-sites.yaml`, scaled, with thin media and 24 or 120 whole calls, on virtual machines of 8 cores in six sites. One site's relays are cut off for 25 s, and a coordinator loses power for 10 s.
These are all the runs in which calls were set up. All but the first have the change of `ccb1310`. [The journal](fleet-swamp.md) has the storms and the limits of the method.

| calls | machines | calls on each relay machine after the cut | hit | failover: p99, slowest | late | set-up, p99 | CPU of the load machines: median of their peaks; highest | promises |
|---|---|---|---|---|---|---|---|---|
| 25,000 | 34 | 2,500 | 5,254 | 39 s, 40 s | **4,792** | 22 s | 74%; 87% | **a storm:** 29 calls counted as dropped untold |
| 25,000, five fleets side by side | 48 each | 1,250 | 26,179 | 1,123, 1,270 ms | 0 | 0.52 to 0.68 s | 40 to 51%; 69% | all kept |
| 100,000 | 232 | 1,560 | 20,886 | 960, 1,204 ms | 0 | 0.67 s | 32 to 47%; 72% | **all kept**, with 350 set-ups and 840 reports a second |
| 150,000 | 232 | 2,340 | 31,468 | 2.2 s, 40 s | **725** | 15 s | 51 to 55%; 77% | **a storm:** 56 calls counted as dropped untold, 13,663 never seated |

In the storm at 150,000, **141,270 of 166,102 seated calls stalled for over 8 s.** The checker counts a stalled call as dropped untold if its path is open as it hangs up, which takes a seat.
In a simulated swamp such calls had lost their media in the machines' queues, and no relay had dropped them untold. The real 56 could not be [traced](fleet-swamp.md#the-calls-that-count-as-dropped-untold) one by one.

In every run, storms too, no relay was over its capacity and every acknowledged report was listed once. At 100,000 the listings were taken after all three coordinators had been killed and restarted.
In the runs that kept their promises, six calls had a gap of about 2.1 s apart from any failover. We do not know why.

## The checker and the gate

[The journal](yardsticks.md) has the details. These figures are for the sender of `008c406`.

| What | Figure | Repeat it |
|---|---|---|
| Agreement with the outside judge | No difference in 800 runs of its population, nor in the failovers of 400 random calls | `go test ./internal/proving/check -run Judge -chaos 400`, with the judge beside the checkout |
| Late calls by the strict failover rule | 218 of 2,000 | `harborline sweep --chaos 2000 --seed 8800001` |
| The gate | A planted loss of 0.9 points fails it, and a placebo passes. [Its figures now](../scenarios/population.json). | `scripts/gate`, and with `--placebo 1` |
| The cost of a simulated call | **Missed:** under 5% cheaper, since 70% of it is the endpoint | `harborline sweep --population 60 --cpu-profile out/cpu` |

## Keys, slots and removal

The journal has the details of [keys](keys.md) and [slots](slots.md). All of these are simulated, and the first two compare `b7d5d46` with the build before the handshake.

| What | Figure | Repeat it |
|---|---|---|
| Set-up, until every stream has played video, on 300 calls of the population | **Slightly worse:** a median of 719 and 725 ms on two seeds, against 689 and 703 | `harborline sim` on each, and the first `play` of each stream |
| Avoidable bad seconds on 200 of them | 15.09%, against 15.06% | `harborline sweep FOLDER --against FILE` |
| Tags on a packet for one, two and three receivers | 12, 12 and 18 bytes | `go test ./internal/endpoint/secure` |
| From a removal to the last frame that the party hears, in a direct call | At most 1.6 s in 8 runs, on clean links | `go test ./internal/endpoint -run RemovalReaches -v` |
| Late frames on a declared link behind a standing queue | None in 400 calls. It was 50, until [declarations gave the length](long-links.md#what-a-declaration-costs) | `harborline sweep audit/open/declared-jam.yaml --seeds 20` is one of them |
| `calls/satellite`, bad seconds on 30 seeds | 3.8%, against 4.1% at `008c406` | `harborline sweep calls/satellite.yaml --seeds 30 --seed 11` |
| A third party joins two who talk directly, at 2 to 10% loss | At most 4 s in 1,200 calls. It was up to 18.5 s | `go test ./internal/proving/promises -run AThirdParty` is the case |
| Ledgers behind 500 kB of buffer on a link that falls to between 20 and 120 kbit/s | **14 of 96 stay unconfirmed** after a runner's 27 s, with their last frames not ruled on. It was 24. All are at 40 kbit/s or less | [The journal](ledgers.md#the-party-that-seemed-deaf) |
| A party that restarts in mid-call | No frame has two verdicts, and the new stay's ledgers are confirmed | `harborline sweep audit/open/party-restarts.yaml` |

## Keys, limits and webhooks

Real processes, on part of a machine that other work kept busy (load 25 to 120 on 32 cores), so the times are noisy and only pairs compare.
Old is `008c406`, run alternately with new. [The journal](doors.md) has the attacks, and each design.

| | old | new | must |
|---|---|---|---|
| Admitting 2,500 calls beside 700, on 4 cores (`bench relay --cores 4 --calls 700 --surge 2500 --capacity 3200`) | 83, 75, 102 ms | 155, 104, 124 ms | 250 ms |
| The same beside 150, on one core, later (`--cores 1 --calls 150 --surge 2500 --capacity 2650`). In two runs the one other core fell 1 to 2% short of the load | | 247, 153, 205 ms | 250 ms |
| CPU to simulate `fleet/region-loss` at `--scale 0.03 --whole 0`, just before and after the new tickets | 121, 113, 121 s | 122, 122, 123 s | |
| Memory that an expired token, or a stranger who reads no answers, adds to a coordinator | 6 GB; unbounded | under 500 MB; 260 to 380 MB | bounded |
| Webhooks for 80,806 and 81,128 reports, through a paused, a killed and a wiped coordinator | | all came, in 1.4 and 1.2 copies | at least once |

[Reports](#reports) has what signed tokens cost the store. The simulation was run with a ticket's secret half its present size.
[The relay](#the-relay) has admission beside 2,500 calls. **Not measured:** whether a receiver that hangs slows reports, where the noise was larger than any effect.

## Browsers

Headless Chromium 156 with H.264, behind kernel shaping, at `56044e7`, on ten cores of a machine whose others were busy. [The journal](browser.md) has the transports and the encoders.

The calls are the first 30 of the outside population (seed 1000) with two parties, one network each, UDP open and no delayed feedback, without their events.
Each was played once, and scored by the outside judge at face value, with a browser's pictures counted when painted: `scripts/browser-figures FOLDER --judge PROGRAM`.

| Mean of each call's worst stream | Browsers | Plain Chromium, held to a like delay | The same, had it shown each frame at once | Native, plain encoder |
|---|---|---|---|---|
| Avoidable bad seconds | 17.5% | 56.7% | 53.9% | 13.9% |
| Frozen time | 11.4% | 42.3% | 14.3% | 10.2% |
| `harmonic_fps` | 18.3 | 11.6 | 13.7 | 20.8 |
| kbit/s | 1,190 | 725 | 833 | 1,268 |
| Audio lost | **9.4%** | 6.3% | 6.3% | 8.4% |
| Median delay | 257 ms | 282 ms | 102 ms | 229 ms |

Plain Chromium was played hours earlier, so the delay that it was held to is the simulator's for each stream, with an earlier sender. Take the kinder of its two columns. It loses less sound than we do.

In the first six calls the machine was so busy that the camera stalled 22 to 59 times, where 15 or fewer is usual. Played again they had 9.3% in place of 14.3%, which would make the mean 16.5%. The table has the first run.
**On the 16 calls that `f352f60` had played, the mean did not move:** 21.0% both times, or 19.1% with those six played again. Native parties went from 14.9% to 16.7% on them.

| | Result | must | aim |
|---|---|---|---|
| Bad seconds against plain Chromium's | **Missed:** 0.31 of them, or 0.32 of the kinder column. It was better on 2 calls. [Why](browser.md#what-is-still-missed). | 0.25 | 0.125 |
| Frozen time; `harmonic_fps` | 0.80 of the kinder column; 34% more | no worse | 0.5; 25% more |
| Against native parties | 3.6 points more, and 4.3 without a satellite call on which they had 95% | 5 | 2 |
| 32 relay faults, by the outside judge, at `69b9460`: slowest; median (`harborline lab internal/proving/lab/testdata/relay-faults.yaml --browsers chromium`, four seeds) | 421 ms; 290 ms | 1,500; 500 | 600; 300 |
| First picture from pressing Join, with the page loaded, in those four calls (60 ms) | 0.57 to 0.74 s | 1.5 | 0.7 |
| The endpoint's share of a core at 2.5 Mbit/s each way, in those calls | 15 to 18%. It is time on the clock, and reached 26% beside three other calls. | 20% | 10% |
| Download (`harborline web`) | 1.39 MB with Brotli, which every browser that can run it accepts. A server that has only gzip sends 1.85, **over the limit.** | 1.5 | 1 |
| Browser parties at that rate on one relay core (`go test ./internal/relay/server -run '^$' -bench Browsers -benchtime 1x`) | 60 take 31%, and 120 take 61%, with a p99 under 5 ms. 200 take 93%, at 10 ms, and lose nothing. | 60 | 200 |

The test of a group has three browsers, which fill six cores: on six of a busy machine it passed once and failed once, for too few pictures.
Firefox started cleanly 68 times of 68, since [its hang was mended](browser.md#firefox-hangs). The relay's load is a Go program that does as a browser does.
**Not measured:** Firefox or a 720p camera on the population, lip sync, a hidden tab, any real camera, hardware encoder or phone, and Safari.

## Other limits

- A link of over 300 ms plays nothing unless it is [declared](long-links.md) long.
- A policer that is lifted is found out only as the limit creeps up, in about 20 s, and not at all while feedback is late.
- Behind somebody else's queue of over 400 ms, such as a TCP upload's, no frame is on time. Those are many of the blank calls.
- The Dockerfile was not run for real, and nothing has run on a phone.
- From an empty build cache, `go test ./...` takes 187 and 215 s on an idle virtual machine of two cores, not counting the download of modules, and 294 s on two cores of a busy machine. Most of that is building. [The journal](test-time.md) has where it goes.
