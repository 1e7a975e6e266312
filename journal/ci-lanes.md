# CI as jobs in lanes

**The problem.** CI took 56 minutes, and kept no step's time. [Its order](ci-order.md) gave each kind of timed test a quiet machine in turn, so 32 cores were mostly idle for two thirds of it.
The aim was 25 minutes, and if possible 18, with no test dropped or lightened, and no more failures by chance.

**The choice.** `internal/proving/ci` builds each test program once, and runs the simulations longest first. The timed tests that fill the machine still get all of it. Only those that mostly wait run side by side, on cores of their own.

**The result misses the aim.** On a clean checkout of `37d9849a` and a nearly quiet machine, all 570 jobs passed in **27:53**. Debian's packages were installed, and the build cache had the libraries.
It used 450 core-minutes, so **the limit is 14:04** on 32 cores. The builds and simulations ended at 8:45, the jobs that run alone at 16:50, the shared lane at 21:24, and the rest at 27:44.
Nine tenths of the shared lane were done by 19:10, and it then waited for `lab`.

This table is of the trial before, at `9aef7266`, with an empty cache and a busy machine. It took 32:14. Its longest job is now split, which saved about five minutes.

| Lane | Jobs | Began | Half done | 90% done | Ended | Core-minutes | Longest job |
|---|---|---|---|---|---|---|---|
| build | 8 | 0:02 | 1:01 | 1:18 | 1:18 | 23.6 | 1:17 build race |
| simulations | 194 | 1:23 | 5:54 | 7:28 | 13:33 | 199.0 | 11:50 race internal/endpoint |
| alone | 17 | 13:33 | 13:36 | 20:53 | 20:55 | 54.5 | 2:41 race internal/coordinator/reports |
| shared | 170 | 20:55 | 23:42 | 23:48 | 25:53 | 66.4 | 4:15 long internal/proving/lab |
| page | 35 | 25:53 | 30:36 | 30:54 | 30:56 | 20.5 | 2:06 page examples |
| store | 6 | 25:53 | 31:04 | 31:39 | 31:39 | 11.6 | 2:12 long internal/coordinator |
| browsers | 2 | 25:53 | 26:24 | 26:54 | 26:54 | 1.2 | 0:31 browsers internal/proving/lab |
| security | 2 | 26:54 | 29:25 | 31:56 | 31:56 | 7.7 | 2:31 long internal/proving/security |
| pairs | 4 | 26:54 | 28:09 | 29:41 | 29:41 | 2.5 | 0:59 browsers internal/proving/networks |
| newcomer | 1 | 29:41 | 31:13 | 31:13 | 31:13 | 4.9 | 1:32 go test ./... |

`.ci/times` has each timed job's seconds from this trial, and the CPU of each dear simulation.

**What stands in the way** is the 18 minutes of timed tests, which use 29% of the cores. They wait on real clocks, and have room for their bursts.
Seven of those minutes are three jobs that run alone: `reports` and `coordinator` under the detector (2:41 and 2:05), and `reportlab` (2:13). The first never used more than 16 cores, and passed on 12.
Next, on a quiet machine: run the first two on 20 cores beside the page, and the `security` lane beside `shared`. That should save two or three minutes, and needs several green runs.

## What each change gained

All trials were on a machine that others were using, mostly at the lowest priority, so every core was busy throughout. The times are probably worse than a quiet machine's.

| Change | Without | With |
|---|---|---|
| Builds for one target take turns. Side by side, with an empty cache, each compiled all that they share. | 2:01, and 42 core-minutes | 1:18, and 24 |
| The six fleets of `TestAStallBreedsNeitherPacketsNorSeatsNorHellos` are parallel subtests. They log the same figures. | 13:50 under the detector, the last 4:36 with nothing beside it | 3:38 |
| The fleets have the highest priority, and the dear simulations the next. A fleet's workers meet every simulated 5 ms. | One with 241 s of CPU took 483 s | 222 s |
| A simulated package's cheap tests go 16 to a job. Most of the endpoint's do not call `t.Parallel`. | 11:50 under the detector, the last 4:26 with nothing beside it | 20 parts. The 14 that we timed took 11 to 51 s of CPU each. |
| `GOGC=400` for the long simulations | 66, 19 and 30 s of CPU, for three tests | 64, 17 and 25 s. Under the detector it gained 2%, and is not used. |
| `roster`, `registrar` and `archive` count as simulations. They use no clock. | `roster` ended the shared lane, 1:12 after the next | |

`GOMAXPROCS=8` for the simulations changed their CPU by under 5% either way, and was not kept.

## What failed

**The first widths (`e7b3b31e`)** gave `reportlab` 8 cores, `lab` 4, and `coordinator` under the detector 12.

| Job | What happened |
|---|---|
| `reportlab`'s parallel tests | Six failed, most with no leader in a minute. Other work had taken some of the cores, and the tests got 3 to 6. |
| `coordinator`, under the detector | Five failed. It used 9 to 10 cores for over two minutes, which was all that it could get. |
| `lab`'s parallel tests | One failover took 2.4 s, with all four cores busy. |

Want of CPU explains all three, but none was traced, and a quiet machine might have passed them. We did not try, because a lane that is full is wrong in any case:
`reportlab`'s clients send as fast as they are answered, so on fewer cores they push less hard. The first two now run alone, and `lab` in the shared lane, as it always did. That costs about three minutes.

**In the last trial** two jobs of 439 failed.

| Job | What happened |
|---|---|
| `relay/server`, under the detector | Three tests found a relay unhealthy, two with no load. Probably that is the time that it waited for a core, which counts against its health since `52a07dc6`. Since `7e09759e` only stalls of over 100 ms count, and only in a relay's own process. The package now runs alone too. |
| Plain `go test ./...` | The admission queue's test of who goes first. It passed in the other modes. |

An earlier trial had found a bad checksum counted as an overflow, which `a2b96a51` mends.

**A variable named `HARBORLINE_PROGRAMS`** told tests where the built nodes were. A node refuses a variable of its prefix that it does not know, so no cluster started. It is `CI_PROGRAMS`.

**Wrong guesses.** We had put the simulations and builds at 175 core-minutes, and they were 287. We expected the longest job to be a large fleet that could use eight cores. It was seven small ones in a row, which used one.

## Not lightened

| What a narrow lane could change | What keeps it the same |
|---|---|
| `-test.parallel`, the nodes' workers, Pebble's shards | `GOMAXPROCS` is the machine's, for the test and all that it starts. |
| How many clusters `localtest` starts at once | It followed `NumCPU`, and now follows `GOMAXPROCS`: 8, as before. |
| The load that a package's parallel tests give each other | A timed package stays in one process. A rule may take out only tests that ran by themselves, and CI fails if one calls `t.Parallel`, or has been renamed. |
| The flood of Hellos, and tests that count their cores | They are in lanes that have the whole machine. |
| The two floods that bound a coordinator's memory | They run alone. The one that is parallel runs with its package too. |
| The page, which tries AV1 only with three cores | Its lane has twelve. Four files run at once, where `npm test` runs three. |

Tests in the narrow lanes can still get fewer cores in a burst than they did: `security` fills its six for about 20 s, and the `store` lane nearly fills its eight. And a dear simulation has a process of its own, so the detector no longer sees it beside other tests.

## Not built

- **A network namespace for each lane.** Tests already share a machine, by `sys/ports`. With only a loopback, the SDK and WebRTC would see other interfaces than they do today.
- **Simulations at the lowest priority on the timed lanes' idle cores.** Only that can come near the limit. It [failed before](ci-order.md), though with a disk and a linker beside it, and one failure by chance costs more than it saves.
