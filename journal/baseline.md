# The baseline

Commit `3b7ce7a54fa84e4978dc7c8d07d4c5f1ab5611e6`, which we call `baseline`, is the first at which the whole system worked. Later
entries measure against it. It is no straw man: it already has the forecast, repair, failover and layers in a first form.

All figures are simulated and scored by `harborline check`. Each call counts as its worst stream.

## The outside sets

The mean of 5 seeds, from `harborline sweep link recorded calls --seeds 5 --peers peers.tsv` in the folder of outside
scenarios. No promise was broken and no guard missed, in 255 calls.

| Set | Avoidable bad seconds | Worst 5% | All bad seconds | Time frozen | kbit/s | Audio lost | Median delay |
|---|---|---|---|---|---|---|---|
| `link/` (11) | 1.47% | 7.47% | 1.47% | 0.71% | 1,973 | 0.62% | 118 ms |
| Chromium on it | 39.19% | | | 10.85% | 1,376 | 8.23% | |
| `recorded/` (25) | 3.11% | 42.17% | 14.19% | 8.02% | 1,368 | 6.99% | 135 ms |
| Chromium on it | 54.13% | | | 13.22% | 803 | 8.23% | |
| `calls/` (15) | 4.97% | 43.97% | 5.19% | 0.89% | 2,057 | 0.55% | 145 ms |

On `recorded/`, the forecast's 5th percentile was undershot 5.3% of the time. Its mean error was 186 kbit/s, against 200
for a perfect measurement of the same age.

Avoidable bad seconds for each scenario; those not listed had none.

| `link/` | | `recorded/` | | `calls/` | |
|---|---|---|---|---|---|
| stale-cliff | 6.90% | lossy-starlink-down | 56.19% | four-uneven | 41.72% |
| severe | 2.07% | sat-up-starlink-lagos-2 | 6.43% | udp-blocked | 10.34% |
| cliff | 1.72% | 4g-down-nyc-walk | 4.48% | handover-stale | 6.55% |
| cliff-deep | 1.72% | 4g-up-att-drive-2 | 2.78% | hangup-faults | 5.17% |
| cliff-and-loss | 1.72% | rural-down-att | 2.44% | satellite | 4.48% |
| cliff-shallow | 1.03% | walk-in-wifi | 2.44% | direct-sours | 2.41% |
| loss-far | 1.03% | 3g-down-evdo-drive | 2.00% | walk-in | 1.82% |
| | | 4g-down-att-drive | 0.70% | region-down | 1.72% |
| | | lossy-starlink-up | 0.36% | handover | 0.34% |

## Our own sets

`scripts/bench calls` prints **4.10%** (worst 5%: 48.06%), from `link/` 4.34%, `recorded-style/` 0.00% and `calls/` 7.33%.
`policed` missed the `overflow` and `wire` guards, and `reordering` missed `clean-rate`.

## Calls that nobody had tuned for

These show where the baseline was weak, which the sets above mostly hide.

| `harborline sweep` | Avoidable bad seconds | Worst 5% | Calls that broke a promise |
|---|---|---|---|
| `--draw 200`, on the recorded traces | 2.76% | 27.92% | 0 |
| `--faults 200` | 4.96% | 21.67% | 2, both failover |
| `--groups 100` | 32.58% | 100% | 0 |
| `--chaos 200` | 57.18% | 100% | 29, all failover |

The slowest failover in each of the 200 `--faults` calls: p10 295 ms, median 373, p90 499, p99 1,545, worst 1,953.
