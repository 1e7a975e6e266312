# Where bad seconds stand after the mends for blank calls

[Those mends](deaf-sender.md) were chosen on seeds 550101 and 550102. On the first, blank calls fell by 1.2 points against `833328a`. So we drew three new seeds, 617301 to 617303, once.
`833328a` and `3b69601f` played the same 1,000 calls for each, over recorded links, and the outside judge scored them.

| `833328a` → `3b69601f`, % | First | Second | Third | Points gained | Wanted |
|---|---|---|---|---|---|
| Bad seconds | 15.5 → 11.6 | 14.6 → 11.5 | 15.1 → 11.4 | 3.56 ± 0.15 | 3.5 |
| Worst 5% | 72.8 → 59.8 | 70.9 → 58.6 | 67.6 → 57.6 | **11.8** | 14 |
| Groups | 23.0 → 17.2 | 20.2 → 16.1 | 20.7 → 16.4 | 4.7 | 4 |
| Two networks | 18.1 → 10.0 | 19.3 → 11.8 | 18.4 → 12.2 | 7.3 | 6.5 |
| Late feedback | 30.2 → 20.2 | 29.2 → 24.4 | 23.5 → 18.0 | 6.8 | 6 |
| UDP blocked | 28.0 → 21.0 | 27.3 → 21.6 | 32.4 → 24.2 | 7.0, to rounding | 7 |
| Blank calls | 5.0 → 4.4 | 5.3 → 3.9 | 4.1 → 3.7 | **0.8** | 1.1 |

The bitrate is the same to within 0.3%. Failover was late in three calls before and two after, and no other promise broke.

**The tuning seed flattered us,** in blank calls and in the worst 5%, which gained 14.8 there. The headline meets its target by less than its error.
Before these mends, one seed (964801) had gained 3.71 ± 0.28 points, while its blank calls rose from 4.3 to 4.9%.

The first version, `3b7ce7a`, has 20.8, 21.6 and 21.8% bad seconds on 250 calls of seeds 617311 to 617313. `b1087f1f` has 11.8, 11.0 and 11.6, and takes 17% more CPU to simulate and judge them.
