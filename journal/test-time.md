# The first `go test`

**Problem.** `go test ./...` must take under 5 minutes on two cores, and a newcomer's build cache is empty. We had timed it warm, at 168 s. Cold, at `79c94dc`,
it took 277 s on an idle virtual machine, and from 374 s to over 8 minutes on two cores of a busy one.

    GOCACHE=$(mktemp -d) go test -debug-actiongraph=out/actions.json ./...

That file times each step. Go runs two at once, so a test that only sleeps costs as much as one that computes.

| Seconds of one of the two, on the busy machine | |
|---|---|
| Running tests | 292 |
| Compiling Go: ours, often twice for a package with tests of its own; the standard library; Pebble; Parquet; the rest | 69; 54; 24; 16; 72 |
| Linking 70 test programs | 71 |
| `go vet`, which reads every dependency | 60 |
| Compiling C, nearly all of it a zstd that Pebble imports and we never use | 44 |

We had blamed heavy dependencies in many test programs, and the stand-in for S3. Each is compiled only once, and gofakes3 is not among the twenty dearest.

| Option | |
|---|---|
| **Leave 39 tests, which mostly wait on real clocks, to CI and `HARBORLINE_LONG=1`** | None was changed, and CI still runs them under the race detector too. The plain command still makes real calls through a real cluster, and cuts the store's power. |
| **Start test clusters from `harborlined`** | The first two packages to build `harborline` took 56 and 27 s, since they compiled WebRTC and the simulator while `go test` did too. Now one package builds only the servers. |
| Pebble's tag for a zstd in Go | Would save about 50 of those seconds, but a module cannot set a tag for a plain command. |
| Replace that zstd in `go.mod` | The same saving, for a stand-in to maintain, and `go install ...@version` would stop working. Rejected on paper. |

On the idle machine it then took 215 and 187 s, and on the busy one, at `634fa52`, 294 s. What is left is mostly compiling, which grows with each dependency.
