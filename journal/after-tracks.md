# What the sender's changes, tracks and the relay's rings gained, together

`833328a` and the new build ran in turn on an idle machine of 32 cores, three times each. Each change's own gain is in its entry.

## Calls

Seeds 842601 to 842603 of the outside population, 1,000 calls each, drawn once for this. The outside judge scored them.

| | `833328a` | `a797132d` | Fewer points | The must |
|---|---|---|---|---|
| Bad seconds, % | 14.0, 14.5, 15.6 | 10.4, 11.1, 11.9 | 3.56 ± 0.15 | 3.5 |
| Worst 5% | 63, 68, 69 | 52, 59, 58 | **10.9** | 14 |
| Groups | 17.6, 17.9, 20.6 | 13.4, 14.9, 16.5 | **3.8** | 4 |
| Two networks | 16.5, 14.2, 19.7 | 9.4, 9.1, 11.5 | 6.8 | 6.5 |
| Late feedback | 23.8, 24.8, 27.0 | 19.5, 20.7, 21.9 | **4.5** | 6 |
| UDP blocked | 24.9, 24.0, 33.6 | 18.1, 17.9, 23.6 | 7.6 | 7 |
| Blank calls | 4.9, 4.9, 5.0 | 4.0, 4.1, 5.0 | **0.6** | 1.1 |
| kbit/s | 1,119, 1,098, 1,101 | 1,124, 1,100, 1,110 | | |
| Late failovers | 2, 0, 3 | 0, 1, 3 | | |
| CPU for the run and its judge, s | 3,022, 3,110, 3,165 | 3,053, 3,177, 3,104 | | |

The three that are met are met by less than chance could move them. Classes are means of the three seeds.

## The relay

`bench relay --cores 1 --compare=false --duration 1500ms`. The three rows ran at the same time, on 10 to 12 cores each, so they shared caches and memory.
The old relay was driven by the benchmark of the review's prototype, since today's speaks protocol 2.

| Calls on a core | `833328a` | `e4500712` | Medians, times | The must |
|---|---|---|---|---|
| Browsers, privileged | 79, 73, 53 | 227, 262, 227 | **3.1** | 4 |
| Browsers, no privilege | 62, 59, 75 | 137, 154, 146 | 2.4 | 1.7 |
| Native, kernel | 697, 503, 639 | 594, 620, 620 | 0.97 | 1 |

We had hoped that the 3.1 of [a busy machine](relay-browsers.md) would rise on an idle one. It did not.

## A test that hung

The browsers' port now drops what has waited 100 ms, as the native one does. The tests' stand-in for a browser sent one connectivity check and waited for ever, where real ones repeat it.
With the process stopped for 130 ms in every 330, it hung. It now repeats the check and has a time limit, and passes the same stops. No assertion changed.
