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

The first version, `3b7ce7a`, ran in turn with `b51d5ae6` on 250 calls each of seeds 842611 to 842613: 20.5, 19.3 and 20.4% bad seconds against 11.0, 10.9 and 11.8.

## The relay

`bench relay --cores 1 --compare=false --duration 1500ms`. The three rows ran at the same time, on 10 to 12 cores each, so they shared caches and memory.
The old relay was driven by the benchmark of the review's prototype, since today's speaks protocol 2.

| Calls on a core | `833328a` | `e4500712` | Medians, times | The must |
|---|---|---|---|---|
| Browsers, privileged | 79, 73, 53 | 227, 262, 227 | **3.1** | 4 |
| Browsers, no privilege | 62, 59, 75 | 137, 154, 146 | 2.4 | 1.7 |
| Native, kernel | 697, 503, 639 | 594, 620, 620 | 0.97 | 1 |

We had hoped that the 3.1 of [a busy machine](relay-browsers.md) would rise on an idle one. It did not.

## The audit, after the last mends

Eight of [the independent review's](audit-tracks.md) plays ran again at `b51d5ae6`, with seed 9105, beside CI, at a load of 20 to 42. None lost data, or confirmed a wrong count.

| Play | Broken |
|---|---|
| `relays`, `tcp`, `chaos`, `history` | Nothing. The slowest of 1,359 failovers took 1,285 ms. |
| `tracks` | A screen stopped for 1.6 to 1.7 s, three times. |
| `doors` | Two streams of a sleeper had a gap of 3 s, which looks like Z8b. |
| `hangups` | B3 76 and B4 144, all where an end hurried, slept or had no link, as before. |
| `severe` | The floor: 12 streams over UDP, of which 2 stalled, and 16 over TCP, of which 7 did. Over TCP some had only 42 kbit/s. |

## CI

It took 45 minutes, with most cores idle for most of that. The tests in virtual time now run on half of the cores, beside the others, and three of the page's test files run at once. It takes 28.

## A test that hung

The browsers' port now drops what has waited 100 ms, as the native one does. The tests' stand-in for a browser sent one connectivity check and waited for ever, where real ones repeat it.
With the process stopped for 130 ms in every 330, it hung. It now repeats the check and has a time limit, and passes the same stops. No assertion changed.
