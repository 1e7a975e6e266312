# The floor under severe loss

**Problem.** On 500 kbit/s with 30% loss both ways, 149 of 200 relayed calls broke [the floor](../docs/promises.md). Counting bytes showed why:
video took 210 kbit/s with its headers, repair 190, audio 60 and control 33. The link was full, so every wasted byte cost a frame.
We tuned on seeds from 5001, with the fall at 5 s, and watched the margins (least bitrate, longest gap, audio), since failures are too few to steer by.
[results.md](results-to-833328a.md#the-floor-shared-links-and-the-guards) has the final figures.

## While the loss lasts

| Each step adds to the last | Calls that break, of 100 | Mean of the worst 5 s, kbit/s |
|---|---|---|
| `79c94dc` | 64 | 142 |
| A queue about twice as dear under severe loss | 22 | 151 |
| Mend a late frame where news is quick, and do not lean on an old one; repair sooner | 15 | 154 |
| Mixes in place of resends; audio worth twice as much | 16, nearly all by the first gap | 157 |
| The mends below (`c0a6526`) | 3 to 5 | 157 |
| A lost packet's turn is not a slow leg; aim 12% over the floor (`2414abe`) | 3 | 162 |

**We guessed that repair was too scarce. It was the opposite.** Making repair worth 3 or 9 times as much broke 74 and 97 calls, and never skipping a frame broke 43 against 15.
Each lengthens the queue, so that a loss is heard of too late to resend, which calls for yet more parity.

A receiver only guesses the size of a lost packet. A large one taken for a small one read as a leg of half the rate, or as another's queue, and then 30% loss was excused as overflow.
A sample now says how unsure its size is.

## The first second

The link falls from 3,000 kbit/s, and three to five large frames are in it before anything shows. The rest is how soon they drain. Of 600 streams:

| Without this mend | Gaps over 1 s | Mean of the longest tenth, ms |
|---|---|---|
| (with all) | 6 | 929 |
| An *assumed* loss is not a known one. Over 40 packets it made failure certain, which bought 10 kB of repair at any price | 36 | 1,169 |
| A late frame that nothing leans on is not mended | 17 | 991 |
| Repair, probes and reports heed the future in which the leg has fallen | 11 or 12 for each | 959 to 992 |
| A loss short of a queue that has passed does not cut the leg's depth | 10 | 952 |

The third went too far at first: a leg believed to have stopped got no probe at all, and so never came back (`667fa6c`).

## What failed

| Attempt | Result |
|---|---|
| Believe in a fall on the way back sooner | The longest 2% of gaps go from 1,218 to 1,030 ms, but false falls cost the population 0.8 points. |
| Make the first frame back worth any queue | 5 gaps over 1 s against 9 in 1,000 streams, but 8 or 9 whole calls of 200 broke against 7. |
| Raise the worth of a frame after any long pause | Worse: it sends into a fall that is only suspected. |
| Assume loss while a fall is suspected; hold that suspicion until news comes | No gain. |
| Count losses as chance once a deeper queue has passed | No gain, for the second time. |
| Send no audio behind a suspected queue | Gaps 25 ms shorter, and more audio lost, on the population too. |

## What is left

Of 100 relayed calls, 3 still break it on the seeds that we tuned on and 6 on fresh ones, nearly all by one gap at the fall. Such a sender's news of its downlink waits in the other party's uplink, which has fallen too.
If that party's first few packets are lost, all it sees is 130 ms of silence, as from a dark way back, and it sends 5 to 7 frames: over a second of queue that nothing can take back.
Stopping on so little evidence is the first row above.

## Rules that had been chosen on failing calls

Each was switched off on fresh calls, 40 of each kind unless it says otherwise.

| Rule | With | Without | |
|---|---|---|---|
| Dearer bytes once TCP's queue nears the deadline (`ca5c78c`) | 7.3% bad beside TCP | 2.3% | deleted |
| Half of a TCP leg's ambient delay is ours (`9c41b65`) | 4.6%; 20.9% on 18 realistic calls | 4.6%; 19.9% | deleted |
| Mend a late frame with few holes (`16b306d`) | | | replaced: is it leant on? |
| Holes make a frame a shaky reference | 7 of 150 break the floor | 4 | kept only for slow news and failovers, where we did not test it |
| A loss weighed by its chance after an arrival (`4e8ebab`) | 3.0% bad under random loss | 5.6% | kept |
| The floor is repaid only behind a short queue (`97b4d7e`) | 5.8% bad under severe loss, 100 calls | 6.5% at the earlier bound | kept |
| A call with more than its share cuts by the square (`2df4f77`) | the lesser of two calls has 0.91 of the other | 0.80, and 3 of 36 under 0.7 | kept |
