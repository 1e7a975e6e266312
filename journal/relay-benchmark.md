# Measuring a relay without measuring the benchmark

**Problem.** A full relay moves 7.8 million packets a second for 11,650 addresses. Sockets cannot generate that on one machine, and
`/proc/stat` misses the softirq time in which the kernel path does all its work. So `harborline bench relay` confines the
relay and its receive interrupts to some cores, writes and reads raw frames on the far end of a veth pair, and searches
for the most calls that are held. Whatever fits on those cores has had all its kernel time counted.

All figures are from 32-vCPU AMD EPYC virtual machines with Linux 7.3, nested, with return thunks and retpolines on. An
empty system call takes 216 ns there, and an interrupt about 20 µs. One machine can be 30% slower than the last.

## A bare veth is a poor network card

Each step was found in a profile of the relay's core.

| The veth | What it cost the relay | What we did |
|---|---|---|
| interrupts for nearly every packet | 14,000 interrupts a second took 27% of the core. coturn held 96 calls. | Poll it every 250 µs, as a card's moderation would. |
| runs the receivers on the sender's core | Copying frames out for checking took 25% of the kernel path's core. | First, steer them away with RPS: worse, as each send then interrupts another core (coturn 73 calls, the plain loop 55 for 71). Then threads that poll the far end on their own cores: the kernel path went from about 0.40 to 0.50 million packets out, the batched one from 0.15 to 0.19, coturn from 0.10 to 0.12. |
| has a ring of 256 and no queue | 2% loss whenever the far end was held up. | A queueing discipline for each core, as a card has. |
| lets every generator interrupt every core | 15 generators are 60,000 interrupts a second on each. Under a flood, 2,500 calls lost a quarter to a half of their packets. | One feed for each core. The same flood then lost nothing. |

We could have made the ratios to coturn look better, by keeping RPS on the far end or by dropping packets before the veth.
We kept what is most like a card, for both programs.

**Do not compare `scripts/bench relay` at `baseline` with later commits as it stands.** `baseline` has only the first of
these steps, so it understates its own relay. Give the newer benchmark the older program: `bench relay --binary OLD`.

## What the load is

Each party sends 198 video and repair packets of 1,082 bytes a second, 50 of audio and 20 of feedback, evenly spaced, so
nothing can be merged. That is 624 packets in and 933 out for the mean call. A Ping a second comes on top. Bodies are
noise that the header selects, so a sink can check each byte, the receiver, and that nothing comes twice. Every trial has
new keys, seats and phases. Above 300,000 packets a second from one core, or when cores are short, one packet in 16 is checked
and timed, and the output says so.

coturn gets its best case: no authentication, no pings, channels, and only the sender's allocation on the way. It cannot
copy, so it takes in 933 packets a call.

## Where it runs out

5,000 calls need about 11 cores to send and 10 to receive, so on 32 the relay can have 11, which is the default. With 10,
the ten generators sent only 90 to 94% of the load in five runs of six. With 12, the eight cores left for receiving fell behind in two runs of
three, and lost over half. The output names the generator or the reader when it can tell that the fault is theirs. So
5,000 calls is near the benchmark's own limit, and the relay's figure for each core is better seen on fewer.

## Why another machine gave 3.1 to 3.9 times coturn

We could not run on that machine. On a busy one of ours `008c406` gave 4.0, and its log showed the cause: at the 489 calls that it
"held at most", p99 was 0.76 ms and nothing was lost. The relay was not full. **The fault was in the benchmark.** It gave loads of up to 507 calls one
generator, on the belief that a core sends 320,000 packets a second. Where a core sends less, the first trial, of 500 calls, fell short, and the
search counted that against the relay and never looked higher. coturn's load is a third of that, so its figure was true. A generator that tops
out at 370 to 460 calls, against coturn's 119, gives 3.1 to 3.9. That fits, but it is an inference.

Now a load that the relay carried, but that was not all sent, is tried again with another generator, and a search that runs out of cores says `at_least`.
A load that the relay fails is still never tried again. We did not simply give every trial more generators, as each interrupts the relay's core.

| `008c406`'s relay, one core | old search | mended search | coturn |
|---|---|---|---|
| A busy machine, Linux 7.3 | 489, twice | 562 | 122 |
| A quiet one, Linux 6.18, three runs | 656, **468**, 688 | 609, 546, 688 | 101, 101, 123 |

The 468 is the one run there in which the generator fell short. **The rest is the machine:** with the search mended, and with the stamp, 21 searches
gave 4.4 to 6.7 times coturn, with a median of 5.7. The README's 6.5 was near the top of that range. One stall in a trial still ends the search below that load.

## What a real card would change

It would take the driver's time for each packet, in place of the veth's, and would need to carry 32 Gbit/s. In the
relay's favour, buffers would be made and freed on its own core, where here three cores touch each, and on bare metal an
interrupt costs a small part of 20 µs. A card's hash spreads parties less evenly than our feeds do. We have not run one.

## Cores for 5,000 calls, at `52c6befe`

| Cores to declare 5,000 calls | Kernel path | Portable path |
|---|---|---|
| Native parties | 13 | 43 |
| Browsers | 46 | 55 or more |
| All on TLS or WebSockets | 160 | 160 |

That machine also needs a card of 40 Gbit/s, as the calls send 34, and 4 GB of memory.

**All of this is extrapolated,** from virtual machines. Browsers on the kernel path are from eight cores, which lost nothing up to 1,400 calls, with 99% within 8 ms.
The rest are from one core. A core alone carries nearly twice the browsers of one among eight, so measure at the size that you will run.

A relay shakes hands with about 450 browsers a second for each core, so that a crowd does not stall the calls that it has. The rest wait their turn.
