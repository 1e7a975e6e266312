# What calls and the relay came to, with files, recording and causes in

`833328a` and the new build ran in turn on an idle machine of 32 cores, three times each. Each change's own gain is in its entry.

## The relay

`bench relay --cores 1 --compare=false --duration 1500ms`, one row at a time. The old relay was driven by the benchmark of the review's prototype, since today's speaks protocol 2.

| Calls on a core | `833328a` | `5483b5fc` | Medians, times | The must |
|---|---|---|---|---|
| Browsers, privileged | 74, 72, 76 | 371, 309, 302 | 4.2 | 4 |
| Browsers, no privilege | 85, 72, 67 | 129, 149, 126 | 1.8 | 1.7 |
| Native, kernel | 693, 618, 600 | 712, 600, 600 | 0.97 | 1 |

That processor has no AVX-512, so [our own cipher](relay-speed.md) was not in use. With no privilege, [the previous measurement](after-tracks.md) had 137 to 154 on another machine.

**Eight cores are not hyperthreads.** OpenSSL's AES ran 7.6 times as fast on them as on one. In profiles of one core at 280 calls and eight at 1,400, `handle_softirqs` took 6.5% and 14.2%,
so 3.5 times as much for each packet. No lock showed. That is the veth handing packets between cores, we guess, and a real card might not have it.

## Calls

Seeds 953701 to 953703 of the outside population, 1,000 calls each, drawn once for this. The outside judge scored them.

| | `833328a` | `86be3587` | Fewer points | The must |
|---|---|---|---|---|
| Bad seconds, % | 15.0, 15.0, 15.0 | 11.2, 10.8, 11.1 | 3.98 ± 0.17 | 3.5 |
| Worst 5% | 66.5, 63.0, 71.7 | 54.8, 47.7, 57.3 | **13.8** | 14 |
| Groups | 18.0, 19.7, 19.1 | 14.4, 15.0, 15.4 | 4.0 | 4 |
| Two networks | 19.0, 17.1, 18.3 | 10.5, 9.6, 11.0 | 7.8 | 6.5 |
| Late feedback | 27.9, 28.1, 22.3 | 19.1, 20.0, 16.7 | 7.5 | 6 |
| UDP blocked | 30.4, 25.2, 33.6 | 21.2, 18.1, 23.4 | 8.8 | 7 |
| Blank calls | 4.2, 6.0, 4.4 | 4.0, 5.7, 4.8 | **0.0** | 1.1 |
| Blank calls with late feedback | 17.2, 17.5, 5.1 | 20.7, 20.0, 7.7 | **−2.9** | |
| kbit/s | 1,125, 1,126, 1,139 | 1,127, 1,123, 1,142 | | |
| Late failovers | 3, 3, 2 | 4, 3, 1 | | |

These are other seeds than [the previous measurement's](after-tracks.md), so much of the difference from its 3.56 may be the draw. Paired with it on 500 calls, the gain is 0.24 ± 0.16.

## The audit, after the last mends

`SEED=953 scripts/audit-hosts files doors relays history tcp evictions`, at `bae2c023`, on four cores each. Five plays broke no promise.
In `doors`, two groups of sleepers had gaps, of 1.6 and 3.2 s. They are not traced, so Z8b may have a second cause.
