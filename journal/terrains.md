# Generated links that behave as recorded ones do

**Problem.** A net that was taught on our six [styles](../internal/proving/traces/generate.go) gained 1.4 points on them, and nothing on recordings. The recordings may not be shipped, nor weights that were trained on them.

**Method.** `traces.Describe` measures what matters to a sender: the median rate, its swings over 0.1, 1 and 5 s, how often it falls to a third, and how much of the time it is dark.
We dealt 304 public recordings into two halves, sorted one half into nine families, and set each family's numbers by hand, in two passes, until it had those facts. The other half was looked at once, afterwards.

**What the styles got wrong.** All links of a style were alike. They swung two to five times too much from one tenth of a second to the next, and fell too seldom.
A log-normal rate rises as far as it falls, and never sinks into an outage.

**Choice.** A [terrain](../internal/proving/traces/terrain.go) has a signal of three drifts and occasional shadows. The rate follows that by a curve which reaches zero. Each link draws its own rate and swings.
Only `harborline teach` uses them, so the population and its gate are as they were.

| Family (recordings held out) | | kbit/s | Swing: 0.1 s; 1 s; 5 s | Falls a minute | Dark, % |
|---|---|--:|---|--:|--:|
| Highway (59) | Recorded | 1,860 | 0.05; 0.29; 0.36 | 3.9 | 7.9 |
| | Terrain | 1,844 | 0.08; 0.35; 0.41 | 3.2 | 6.2 |
| | Style `4g-drive` | 1,672 | 0.27; 0.34; 0.47 | 2.0 | 1.7 |
| City (15) | Recorded | 2,013 | 0.06; 0.08; 0.12 | 0.2 | 0.2 |
| | Terrain | 2,040 | 0.07; 0.11; 0.14 | 0.3 | 0.5 |
| | Style `4g-still` | 3,246 | 0.22; 0.15; 0.17 | 0 | 0 |
| Crowded cell (15) | Recorded | 2,318 | 0.32; 0.23; 0.23 | 3.6 | 1.0 |
| | Terrain | 2,479 | 0.33; 0.34; 0.29 | 3.7 | 3.3 |
| Busy Wi-Fi (12) | Recorded | 1,894 | 0.15; 0.25; 0.24 | 3.0 | 3.8 |
| | Terrain | 2,584 | 0.14; 0.26; 0.23 | 1.9 | 2.7 |
| | Style `wifi` | 4,842 | 0.27; 0.36; 0.59 | 2.3 | 0.5 |
| Commute (10) | Recorded | 1,129 | 0.03; 0.19; 0.21 | 1.1 | 2.9 |
| | Terrain | 1,054 | 0.06; 0.22; 0.29 | 1.2 | 5.3 |
| Old cell (8) | Recorded | 643 | 0.42; 0.28; 0.33 | 8.2 | 15.8 |
| | Terrain | 741 | 0.40; 0.30; 0.24 | 5.5 | 7.0 |
| Low orbit (14) | Recorded | 3,000 | 0.12; 0.18; 0.21 | **3.1** | 1.9 |
| | Terrain | 3,379 | 0.06; 0.15; 0.18 | **0.3** | 0.1 |

A test holds the first six to these facts. **Low orbit does not match,** and that is where the net does worst. The walks and the lossy links have six recordings in each half, and the halves differ too much to say.
Our outages are also foretold less often than real ones: 31% follow a weak second on the highway, against 46%.

**Two cautions.** The halves share their sources. And many recordings have one sample a second, which hides short stalls. So two thirds or more of the links of those families hold their rate too,
and the rest change every 50 ms, so that a net cannot count on the stillness.

**Not measured:** what the terrains gain by themselves. The run that would have shown it was stopped for want of CPU, and [the teacher changed too](learned-correction.md).
