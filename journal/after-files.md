# What calls and the relay came to, with files, recording and causes in

`833328a` and the new build ran in turn on an idle machine of 32 cores, three times each. Each change's own gain is in its entry.

## The relay

`bench relay --cores 1 --compare=false --duration 1500ms`, one row at a time. The old relay was driven by the benchmark of the review's prototype, since today's speaks protocol 2.

| Calls on a core | `833328a` | `5483b5fc` | Medians, times | The must |
|---|---|---|---|---|
| Browsers, privileged | 74, 72, 76 | 371, 309, 302 | 4.2 | 4 |
| Browsers, no privilege | 85, 72, 67 | 129, 149, 126 | 1.8 | 1.7 |
| Native, kernel | 693, 618, 600 | 712, 600, 600 | 0.97 | 1 |

That processor has no AVX-512, so [our own cipher](relay-speed.md) was not in use. With no privilege, [the last round](after-tracks.md) had 137 to 154 on another machine.

**Eight cores are not hyperthreads.** OpenSSL's AES ran 7.6 times as fast on them as on one. In profiles of one core at 280 calls and eight at 1,400, `handle_softirqs` took 6.5% and 14.2%,
so 3.5 times as much for each packet. No lock showed. That is the veth handing packets between cores, we guess, and a real card might not have it.
