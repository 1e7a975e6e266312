# Why CI runs in this order

**Since replaced by [jobs in lanes](ci-lanes.md),** which keep virtual time before real time.

**The problem.** CI must take under 45 minutes on 32 cores, and never fail by chance. Tests in virtual time fill every core, and come out the same however slowly they run.
Tests in real time mostly wait, and miss their limits when they cannot get a core or a sync.

| Order | What happened |
|---|---|
| Every package at once | Each simulated package ran 32 simulations, and [tests in real time failed in the first minutes](bugs/simulations-starve-real-time-tests.md). |
| The same, with the simulations at the lowest priority (`73476489`) | The store's tests still failed while other packages were being linked. |
| The store's tests, and then the floods, first and alone (`1dd017a4`, `4196dc93`) | Four minutes more. |
| The two kinds side by side, with 16 cores for the simulations (`d7ea0281`) | It used the idle cores, and took the real-time tests' margins. About half of the runs failed, each for another cause. |
| Eight tests at a time, not 32 | It lightens a fault test's load, so an independent review refused it. |
| **Virtual time, and then real time** (`35d0db8a`) | About 16 and 26 minutes. |

**In the first half** the gate, the race detector, the long tests, the 32-bit tests and the linters all run together, since only their total work counts.

**In the second,** everything is compiled first. Then a third as many packages run at once as there are cores, since each starts clusters of its own. `coordinator`, `consensus`, `reports` and `security` follow one at a time.
A stall of a second costs a cluster its leader, and the floods need cores. The browsers come last, and alone.

**Files are in memory** where `/dev/shm` has 48 GB. Linking one test program could hold up another's sync for a second. So in CI a sync costs next to nothing, and a test that needs a slow or failing disk makes one.

**The cost** is a machine that is mostly idle for the second half.
