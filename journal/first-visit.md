# The first visit: strip and sort the module

**Problem.** At 400 kbit/s a first picture took 36 s, against a target of 25. Nearly all of that is 1.6 MB of WebAssembly. [Earlier](av1.md#the-first-visit), `wasm-opt` had gained nothing.

I expected the weight to be in dependencies. `encoding/json`, `reflect` and `fmt` are only about 95 kB of compressed code. The surprise was the data section: 738 kB, against 865 for all code.
`-ldflags=-s` keeps every line number and inlined call, since the runtime prints them.

| Each on top of the last, with Brotli | kB | Gains | First picture |
|---|--:|--:|--:|
| As linked | 1,603 | | 36.1 s |
| One data segment, where the linker makes 75,350 to skip zeros | 1,514 | 88 | |
| No files, lines or inlined calls | 1,237 | 278 | |
| No table for P-256, which `crypto/ecdh` links in beside X25519 | 1,146 | 91 | 26.8 s |
| Return addresses as differences | 1,064 | 82 | |
| Labels, branch tables and 32-bit constants in streams of their own | 961 | 103 | 23.1 s |

The rows with no time are sums of sections. With gzip the module is 1.29 MB. Times are one run each of `scripts/quality 400 -visit 1`, on busy cores.

**Costs.** A panic names its functions but not their lines. The page unpacks the code, in 0.12 s of CPU, and the browser can neither compile as it downloads nor keep what it compiled: a second visit went from 1.8 to 2.0 s.
`clients/web/strip` knows Go 1.26's tables. With another release it leaves tables and code alone, so the module still works, and a long test fails to say that it has grown.
P-256's table is dropped only if no function that could use it is linked, and a test links one to see it stay.

| Did not pay | Gains, kB |
|---|--:|
| `wasm-opt -Oz`, after stripping. Code is 11% shorter, and compresses to the same; it also cuts the data up again | -98 |
| No inlining at all. Before stripping it gained 170, which was mostly tables | 23 |
| No inlining in our packages; in the standard library | 9; 0 |
| The older collector | 8 |
| More streams: calls, addresses, memory offsets | -1 to -3 |

**Left.** The 55 JavaScript files and the page take 84 kB, where three minified bundles would take 34. That is about a second, for a build step. Functions' names are 25 kB.
Files and reports that explain have since made the module 1,003 kB, and the first picture 23.9 s in each of two runs. At 21 s a megabyte, 50 kB more would miss the target.
