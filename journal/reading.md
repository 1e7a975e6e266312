# Reading the tree as a newcomer

**Problem.** The people who write code cannot see what is obscure in it, and they call their own commands only in the right way.
So an independent review read the tree, and used the commands as a new user would.

## Bugs

Each of these has a test that failed before its fix. No test under load had met any of them, since each needs a slip or a long time.

| What happened | Found by | Now |
|---|---|---|
| Eight reports for a cluster that was gone took all eight senders of the outbox for ever. **Reports for a live cluster were never resubmitted.** The default outbox is one folder for every cluster. | Reading | Eight senders for each cluster. |
| A token that lasted 100 years brought a ticket that had expired in 1990, because a ticket has 32 bits of seconds. No relay would have seated the call. | Reading | The expiry stops at 2106. |
| `sim --out .` and `lab` deleted every `.jsonl` file in the folder, such as an export of reports. | Reading | They refuse a folder with any that is not a record. |
| `keys new` on a relay's machine replaced that relay's keys. | Reading | It refuses wherever either role has keys. |
| `reports get 'c1#2'` answered with the reports of `c1`. | Trying it | Names are checked first. |
| A mistyped subcommand, as in `reports backu FILE`, printed help and exited with 0. | Trying it | It exits with 2. |
| `sim` went on to its end after Ctrl-C or SIGTERM, and exited with 0. | Reading | It stops at once, as do `check`, `view`, `trace` and `reports restore`. |
| `sweep` passed over a folder with no scenario, `gateway` started with a bad `--url`, and a coordinator took negative distances. | Trying it | Each exits with 2. |
| With no usable network, the SDK said that no coordinator had answered. | Trying it | It says that no network is up. |

Two traps got a warning and no cure. Two parties with the same slot never meet, and both report success: `call` now says
after 3 s that nobody is there, and why that may be. And a token that is older than the retention joins a call whose report is then refused.

For the outbox there were three options. No limit at all would send a week of reports at once from a phone. A time limit on
each letter would still have made a live cluster wait 20 s for each eight dead ones. A limit for each cluster has neither fault.

**Wrong guess.** A note's version starts from its party's clock, so we expected a party that rejoins with its clock set an hour
back to be ignored by the coordinators and never found. In five orders of joining it had a frame within 71 ms.
Nor did the SDK hand over a wrong frame when it was given references to the future, empty and megabyte frames, and capture times an hour out.

## What was said twice

`deadcode` and `staticcheck` found nothing to delete. Merged were the framing of packets over TLS (in the driver and the relay),
five checks of `--controller`, three ways of writing a link's second into the records, and three ways of skipping a long test, which
disagreed about `HARBORLINE_LONG=0`. The records of 57 scenarios were the same afterwards, byte for byte.

These were left on purpose:

| Twice | Why |
|---|---|
| `audit/` and `proving/check` | Each must not share the other's mistakes. |
| The driver's greeting and TLS lanes, and the simulator's | [Goroutines cannot be replayed](simulator.md). |
| `bench faults` and `sweep --faults` | They draw different calls. Merging them would change a fault test's workload, and void its old figures. |
| `forward.go` and `forward.c` | One runs in the kernel. |

## A cheaper sweep

Tuning waits on `harborline sweep`, and its profile is flat: no function has 4% to itself. But a random call makes 70 MB of garbage,
and 32 at once spent about a sixth of their time in the kernel, on page faults. Seconds of CPU, user and system, for `sweep --chaos 200` on a busy machine of 32 cores:

| | Each run |
|---|---|
| Before | 82, 94, 71 |
| The heap on huge pages | 81, 68, 65 |
| **And the plan's outlook passed by pointer** | 65, 58, 55 |
| A fixed heap of 64 MB for each worker, on small pages and on huge ones (one run each, at another time; 92 and 79 without) | 84; 63 |

The output is the same. The fixed heap was not kept: a sweep holds every verdict, so a long one would outgrow it and do little but collect.
We had guessed that making and summing the synthetic frames was the cost. Neither is among the 25 dearest functions.
