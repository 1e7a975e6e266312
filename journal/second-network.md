# Keeping a second network warm

**Problem.** A stall is over, or has done its harm, before any news of it comes, so a copy that the plan starts then is too late. And an idle network was measured only by a few probes, or by none once a low rate forecast a queue there.
An independent review's patch sent copies there, for pairs, and gained 0.9 ± 0.4 points on calls with two networks.

**Options.** Points of bad seconds on 130 such calls of `population` seed 4101, from 13.1%. Each is ± 0.5.

| | Points | Wire, from about 1.28 |
|---|--:|--:|
| A train for an idle network whose news shows no queue | −0.1 | 1.28 |
| And copies, for pairs, on direct paths too | −0.6 | 1.51 |
| And for groups, but only beside a restless path | −1.0 | 1.44 |
| **The same, not on direct paths** | **−1.7** | 1.41 |
| That, with cheaper planned copies and twice the probes | −0.6 | 1.45 |
| That, with quicker moves | −0.8 | 1.42 |
| No copies; the train, cheaper planned copies, more probes and quicker moves | −0.8 | 1.33 |
| Neither; a price on the chance that a path fails | +0.3 | 1.29 |

The best of eight is flattered, so it was run on 170 other calls: **12.2 > 10.5%, −1.71 ± 0.38.** Pairs gained 1.9, threes 0.7 and fours 2.2. No call lost over 14 points.
In `compare 92e4461b --seed 550101 --calls 500` it showed nothing: two networks have 9.2% with it and without, groups 15.5 for 15.0, and all calls −0.45 ± 0.21 for −0.42.

**Cost.** Those calls put about a tenth more on the wire. Of the 170, 19 miss a guard, for 22, though 3 miss that for the wire, for 1. Two break the floor, for one. Battery was not measured. A metered network, a steady first network and a call under a limit get no copies.

**Test.** `TestASecondNetworkGetsCopiesOnlyIfItIsFreeAndTheFirstIsRestless`.
