# Why a call was bad

**Problem.** An independent review spoilt 10 s of a call by thinning its uplink, and then by unplugging its devices. Both reports said 11 bad seconds, and nothing
of when, where or on what. No metric moved, and nobody could find a person's call without knowing its name.

## Who decides the cause

| Option | For | Against |
|---|---|---|
| The sender keeps its plan's reason | It is there already | It is a belief about the path as a whole ("capacity", "uncertain"), and the sender does not know which seconds were bad. Not built |
| The sender tells its receivers in packets | One report would do, for metrics too | Changes every simulated call, and the word is lost just when it matters. Not built |
| **The receiver splits each packet's delay and loss at the relay's stamp. The sender reports only what nobody else can see** | No packet changes | A direct path has no stamps. Metrics see one report at a time, so a sender's processor is `unknown` there |

Five scenarios gave the same records before and after, but for up to 4 of 14,000 lines each, such as when the larger report was acknowledged.
The bookkeeping is 1.5% of a simulated call's CPU.

## The truth

The simulator sees each packet's true wait and fate on each link. A loss counts 1, and a wait its share of 400 ms. A spell's true cause is whatever did most harm during it and
the second before: the sender's uplink, the receiver's downlink, a failed relay, or at a tenth of the weight the way back. Both the cause and whose it was must match, and `unknown` is a miss.
The population has no processor or device faults, so those are shown only by single scenarios and unit tests.

| | Seeds | Spells | Agree | Unknown | Differ | Agree, by seconds |
|---|---|---|---|---|---|---|
| The first try, against a truth with no way back | 300 from 1000 | 1,501 | 85.9% | 2.6% | 11.5% | 89.3% |
| With all but the last three rows of the next table | the same | 1,463 | 91.5% | 4.6% | 3.8% | 93.1% |
| As it is | the first 100 of those | 448 | 94.4% | 3.1% | 2.5% | 97.0% |
| **As it is, on calls never looked at, once** (`aec7e982`) | 500 from 830000 | 2,452 | **88.2%** | 4.7% | 7.1% | 92.4% |

The target was 80%, and the aim of 95% was missed. Among the calls that were looked at, most that differ have a poor link at both ends, or a direct path.
Many unknowns are a satellite call's first seconds, in which no link does any harm, though the truth must name one.

That truth shares the idea of harm with what it checks, though no code or measurement. So 50 other calls (840000 on) were played again with all uplinks clean, and again with all downlinks clean
(`BenchmarkMendingWhatIsBlamed`, before the last row below). Any change reshuffles a call, so some seconds mend by chance.

| Seconds blamed on | | Still bad with clean uplinks | With clean downlinks |
|---|---|---|---|
| an uplink | 302 | 27 | 199 |
| a downlink | 199 | 128 | 9 |

## Wrong guesses

| We believed | In truth | Now, and what that gained |
|---|---|---|
| A gap in a layer's pieces is loss on the uplink | They went by another path, or a relay dropped them from a TLS queue | Not within 1.5 s of a move or a downlink's loss. With stricter rules for relays, downlinks taken for uplinks fell from 133 to 81 |
| In a group, sound that comes in uneven steps was lost | A thin receiver's is bundled unevenly | Only frames that are absent: from 81 to 25 |
| A relay that the call fled was at fault | Calls also flee their own queues, and late feedback | Only if the harm then ends. False `relay` spells fell from 18 to 4 |
| A relay is convicted while media still comes by it | The call moves first | It is watched for 2 s more. With forced faults, 18 of 19 were named, where it had been 15 |
| Harm just before a silence explains it | A sender that was killed had an "uplink" spell | A silence that never ends is `unknown`, as is harm that good seconds have too. That costs about 2 points of agreement |
| The first packet after an outage carries media | Padding came first in one run of four, and took the count of losses with it | Losses are counted since the last media |
| A packet is late by the time at which we read it | In Chromium a Worker that was held up got a "downlink" second on loopback | Our own stalls are taken off |
| Between two parties, a gap in the counters is loss | A sender with no feedback copies to other relays | Media must be missing too: from 94.0% to 94.4% |

Letting a sender blame its own downlink, when a probe went out promptly and took a second to return, lost: 94.0% for 94.4%, and 95.7% of seconds for 97.0%. It is in `084ab1fd`.

## In real programs

`harborline lab`, on a machine with ten times more work than cores. One party's uplink fell to 90 kbit/s from 14 to 20 s, and its downlink from 34 to 40 s. Its relay was killed at 52 s, which made no second bad.

| | The uplink's dip | The downlink's | Its own picture meanwhile | Others |
|---|---|---|---|---|
| Chromium | uplink, 14 to 21 | downlink, 34 to 40 | 3 s unknown, 3 s processor | 2 s processor, 1 s its uplink, 1 s the other's |
| Chromium again | uplink, 14 to 21 | downlink, 33 to 41 | 4 s uplink | |
| Go | uplink, 14 to 21 | downlink, 34 to 41 | 4 s uplink | 1 s its uplink |

The fourth column misleads, and is still open: the copies that a deaf sender makes do queue in its uplink, but the cause is its downlink.

## Size

Spells, troubles and the network add 140 bytes to a mean report of 1,565, and `client` about 40. 13 of 1,672 streams reached the limit of 12 spells. These calls last a minute:
a long bad one has up to 900 bytes more for each stream. Joining the nearest spells of one cause keeps each cause's total exact. Troubles are dropped instead, since a joined one would claim the seconds between.

## Search

An index by party would take about as much again as the 15 bytes that each sealed report leaves on every disk, a write for each report, and a new format of backups and index files. It was not built.
Dates are nearly in order, so a binary search finds the range, except before a jump back of the log's clock, where all is read. In a file only two columns are decoded.

| A million reports of 1 party in 100,000 | CPU, with the storage's | By the clock, twice, on that busy machine |
|---|---|---|
| On the disk | 2.2 s | 2.3 and 5.7 s |
| A tenth of them, by date | 0.17 s | 0.18 and 0.32 s |
| Sealed, at 149 bytes each | 5.3 s | 7.2 and 13.8 s |
| A tenth of those | 1.0 s | 1.7 and 2.0 s |

So a day at 10 reports a second takes seconds, but at 2,500 a second each hour takes 20 to 50 s. A cluster of that size wants the index, or DuckDB on its bucket.
A page of 300,000 live calls takes 0.18 s, and finding a party among them 0.44 s (`BenchmarkLiveCalls`). The page waits 50 times as long before it asks again.

## Sign-in ids

A report's id percent-encodes its party, so every older id is unchanged and any id can end a URL as it is. A badge writes a slash as a backslash, and a long `sub` takes the room that the profile leaves, so the largest badge has not grown.
A search for the places that check or split a name missed the page's `party/track`: such a party joined, and none of its sound played. Only the test in a browser showed it.
