# A gate that cannot store a loss

**The problem.** A fifth of the main figure was lost between two releases, and the gate saw half a point. It compared means with the last stored figure, with 0.5 points of slack.
When shapers were added to its calls in the same step as a new rule, the worse figure was stored, since the two could not be told apart.

| Option | |
|---|---|
| Build and run a pinned commit beside the new one | It doubles the gate's 12 core-minutes, and needs the history, which a shallow clone lacks. |
| **Store each call's figures for the pinned commit** | A simulated call repeats to the byte, so this is the same comparison for 67 kB and no time. |
| Run the gate on recordings | They show three times as much of such a loss, but may not be shipped. `sweep --against` does it for whoever has them. |

The gate now fails at 0.4 points, or when calls that are 15 points worse outnumber those that much better by three deviations. `--update` refuses any rise at all.
The pin holds a digest of the calls. When that changes, nothing can be compared or pinned until `--redraw` has run the pinned commit on the new calls.
Deleting the file still starts afresh, which a review will see.

Pairing helps less than we guessed. Any change draws a call's losses anew, so the mean's error on 1,000 calls is still 0.16 points, against 0.2.
The two bad rules cost 0.83 ± 0.19 on these calls, and would have failed.

**Counting rules.** A switch and a counter for each rule would have been more code than the rules. `scripts/fires` runs each call in a process of its own under Go's coverage,
and prints the share of calls that reach each branch. [The first count](beliefs.md#which-rules-earn-their-keep) is with the beliefs.

**A wrong guess.** The digest was first taken after the calls had run. A run writes to its scenario, so a change of the sender passed for a change of the calls. It is now taken before.

## The population and the gate, at `52c6befe`

These are calls like our users', over generated traces. Each lasts a minute and is two-way. The shares are a judgement, not a survey.

| What | Share |
|---|---|
| Two, three, four parties | 75, 17, 8% |
| In the field | The first party, and a fifth of the others. The rest have a good line. |
| A link in the field | 4G 35%, hotel Wi-Fi 17, rural line 11, a sudden cliff 10, 3G 8, rural cell 8, low orbit 7, very lossy 2, geostationary 2: see `field.go` |
| A shaper's bucket of 1,500 to 3,000 bytes | A third of rural lines and cliffs |
| Two networks | A third of phones. Two in five of those hand over. |
| No vouched clock; a direct path; a party an ocean away | 85%; 20%; 10% |
| A relay fault, late feedback, a degraded relay, a new address | 3, 3, 2, 2% |

The gate runs calls 1 to 1,000, so tune on others. It compares each with the same call at a pinned commit, and fails if:

- avoidable bad seconds rise by over 0.4 points, or fall by over 0.5, which must be pinned;
- calls that are over 15 points worse outnumber those that are that much better, beyond chance;
- bitrate falls by 15 kbit/s or harmonic frame rate by 0.3, five more failovers are late, or any other promise breaks.

`--update` refuses a build whose bad seconds are higher at all. If the calls themselves change, `scripts/gate --redraw` first runs the pinned commit on the new ones.
Generated traces seldom hold a rate as recordings do, and have shown under a third of a real loss. So also compare on recordings, with `sweep DIR --json` and `--against`.
