# Does the lab agree with the simulator?

It must, to within 2 points of avoidable bad seconds and 7% of bitrate. One lab run of each scenario (seed 1) is held
against five simulated seeds, on a shared 32-core virtual machine. `OUTSIDE` is the folder of
[outside scenarios](README.md#reading-the-figures); with no arguments the script runs the project's own.

    sudo scripts/agree OUTSIDE/link/*.yaml

| Set | Commit | Avoidable bad seconds, sim / lab | kbit/s, sim / lab | Lab differs by |
|---|---|---|---|---|
| `link/` | 8228a05 | 1.4 / 1.6% | 1,968 / 1,994 | +0.2 points, +1.3% |
| `recorded/` | 8228a05 | 3.4 / 3.2% | 1,354 / 1,405 | -0.2 points, +3.7% |
| `calls/` | ba60d58 | 2.3 / 1.8% | 2,134 / 2,161 | -0.4 points, +1.3% |

None of these runs broke a promise. Two earlier runs of `calls/` gave +0.0 points and, with the nodes starved of CPU,
+7.1 ([lab.md](lab.md)).

The differences that remain:

- Seed 1's frames happen to be 1% larger than the mean of five.
- Thin traces play up to a quarter more in the lab (`3g-down-evdo-drive`: 368 against 294 kbit/s). A `tbf` lets the first
  1,500 bytes through at once. `sim --bucket-bytes 1500` imitates that, and gains about 2% on `recorded/`.
- `calls/udp-blocked` plays 2,212 kbit/s against 1,904. The likely cause is that TLS uses the host's TCP, here BBR, and
  the simulator models Cubic.

## What only the lab found

**A token bucket fools packet trains, twice.** The means agreed from the first run (+0.3 points), but one scenario did not:
`link/stale-cliff` scored 38 to 40% on three seeds against 7%. At 400 kbit/s a small frame fits the bucket and crosses at
line rate, so the forecast read 6,800 kbit/s, and late feedback let it act on that for two seconds. The simulator with a
bucket showed the same, so the lab was right and the product wrong: real shapers have buckets. Simulated, three seeds:

| Add back the time that a bucket may have saved | `stale-cliff`, with a bucket | `recorded/`, without |
|---|---|---|
| Never | 30.5% | 3.96% |
| Always | 8.6% | 4.90% |
| If the gap is under half of that expected | 12.1% | 4.68% |
| If the packet kept its sending pace | 16.1% | 4.09% |
| **If feedback takes over 500 ms** | 8.1% | 3.96% |

We took prompt feedback to make the error harmless, and were wrong. One of the first 30 relay faults took 4.5 s to recover:
at the floor *every* frame fits the bucket, so nothing corrects the forecast, which reached 2,081 kbit/s on a link of 600.
Now bytes that fit the bucket prove at most 600 kbit/s, the rate at which frames outgrow it. With a bucket, links of 300 to
400 kbit/s went from 8.8 to 1.9% and `link/` from 2.3 to 1.5%; without one, the sets moved by 0.3 points or less. A cap of
420 kbit/s, a cap on growth, and doubting half-covered packets too were no better. The code is `forecast/bucket.go`;
the first rule alone is in `8404672`, and the second came in `8dfc845`.

**A group's failover flooded its thinnest link.** `calls/four-uneven` took 2.0 s in the lab, and over 1.5 s in 4 of 48
simulated seeds with a bucket. Whereabouts asked for answers that carried whereabouts, on twelve paths, and took up to 400 of
an uplink's 900 kbit/s. And when the dead relay was unlisted, the sender took three direct paths, so three uploads. With
both fixed, the slowest of 64 seeds was 809 ms.

Sixty scenarios of `sweep --chaos` were also run in the lab, before the network kept good time. No process crashed, and
the only promise broken was failover, in 8. The simulator broke it in 6 of those 8, and in 5 others. That is not yet fixed.

## Thirty relay faults

Kill, pause, cut and one-way cut, at random moments, on links of 600 to 20,000 kbit/s with up to 8% loss, a quarter of them with
late feedback. The figure is the judge's: the longer of the gap and the wait for a newly captured frame, in the worst stream.

    sudo scripts/lab-faults 30 1

| | Least | Median | p90 | Longest, ms |
|---|---|---|---|---|
| `baseline` | 285 | 399 | 770 | 4,839 (broken) |
| Before the second bucket fix | 287 | 370 | 441 | 4,451 (broken) |
| ba60d58 | 192 | 364 | 456 | 484 |
| ba60d58, thirty others (`30 2`) | 192 | 347 | 494 | 574 |

At ba60d58, both sets: 192 192 192 193 199 219 229 232 257 259 268 284 292 294 295 295 297 301 301 302 315 321 322 331 332
335 338 338 341 347 359 359 364 364 367 378 379 380 386 390 391 397 402 409 418 430 431 437 445 446 455 456 456 478 484 484
485 494 537 574. The aim of 200 ms is met by 5 of 60. The `baseline` row ran on a loaded machine with the older, less punctual lab.

## Eighty relays on one machine

Real processes at `--scale 0.01`: 80 relays, three coordinators and 3,000 calls, of which six are whole and the rest thin.
It takes 7 cores at rest and 14 in a failover. One run each; the simulator's are at the same scale, with fluid media.

    sudo harborline lab OUTSIDE/fleet/region-loss.yaml --scale 0.01 --out out/fleet

| | Lab | Simulator |
|---|---|---|
| `region-loss`: failover of about 665 calls, p50 / p99 / most, ms | 357 / 876 / 1,135 | 440 / 1,190 / 1,690 (one call broke the promise) |
| `region-loss`: hit calls refused | 11.3% | 12.5% |
| `herd`: hit calls refused; their bad seconds against the rest | 10.2%; 2.8 against 0.1% | 10.3%; 3.2 against 0.1% |
| `surge`: set-up p99 | 355 ms | 730 ms |

These three lab runs broke no promise, and every acknowledged report (8,193 to 8,653) was listed once. The lab's crowds have
no access links, which flatters its times. `herd` misses its 5% of refusals at this scale, where a relay has 50 seats.

It took four attempts at `region-loss`, and the first three broke the promise:

1. On 12 cores it collapsed and never recovered. A party that has lost its relay sends about 40 times what a resting one
   does, which starved the relays that it was asking.
2. With a cheaper network and 24 cores: p50 1,319 ms, 54% refused, 247 calls over 1.5 s. A resting thin call beats three
   times a second, so it noticed half a second later than a call with media.
3. With those calls at a real pace (a shortened run): p50 385 ms, but 38% refused and 12 over 1.5 s. A resting call sends no
   probes either, so it ranked relays by what it heard when the fleet was nearly empty.
4. With probes for 4.5 s before the fault, as the simulator has (`load --full-pace`): the table above.

So the stand-in for a call was changed, and not the product, the scenario or the limit; an independent review accepted
that. Only the calls about to be hit are woken, so the relays are far more lightly loaded than real ones. Attempt 3 still shows something
true of the product: with a very stale table, a call walks through six full relays before it tries a far region.
