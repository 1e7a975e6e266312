# Sleepers who wake to a full call meet late, or lose each other again (Z8, Z8b)

**How it showed.** In the play `doors`, seed 76377, at 065fd11. Three slept for 21 s while two more joined. They woke, heard each other, and two of them then did not for 2.1 to 2.8 s. One took 7.3 s to meet a newcomer.

**Found by** the outside check, with real processes.

**Cause.** There were five for four slots, and the coordinators were killed 0.4 s after the waking. By the record, one sleeper changed slots at once and was then refused by every relay.
Its peers met it again only when another sleeper, whose slot it had presumably been given, learnt 2.3 s later that the call was full.
In virtual time, each coordinator offers the free slots to the sleepers in the order in which it hears them, so they change slots several times in a second. A party that had accepted one of them for a moment kept its slot for the full 5 s after it had moved or been refused.

This had got worse with two other fixes. Of 60 seeds, 10 took over 5 s to meet at 7d8ade5, 16 once there were annexes (7c6f94c), and 20 with shorter rolls (6a6e22d). An annex carries the second party in a slot too, so more are accepted that will not stay. Why shorter rolls added to it was not traced.

**Fix.** A peer's slot is kept for 5 s only once it has been heard for 2 s, which is as soon as it can count as talking. Before that it is kept for 300 ms, and then hailed. That alone left none of the 60 late.
Against the gaps, a party that has woken or changed slots awaits the others at once, which brings it to their annex. It awaits a silent peer's successor too. And after one change of slots it lets 200 ms pass before the next.

**Test.** `TestSleepersWhoWakeToAFullCallMeetSoon` fails without the fix.

| | over 5 s to meet | a gap of over 1.5 s | a party too many refused |
|---|---|---|---|
| Before, 60 seeds | 20 | 7 | 3 |
| After, the same | 0 | 0 | 1 |
| After, 300 fresh seeds | 0 | 2 | 14 |

It is one half of the test that was marked, with the same seeds and limit. The other half is still marked, and now also counts the refusals.

**Cost.** Someone with a badge for the slot or name of a peer that we have heard for under 2 s needs only 300 ms of its silence to take its place with us. It could as well have come first.
A second change of slots is up to 200 ms later.

**What failed.**

| Attempt | Seeds | Late | Gaps | Too many refused |
|---|---|---|---|---|
| A woken party declines a slot in which it still hears a peer (before the fix) | 60 | 14 | 2 | 12 |
| A party keeps its peers' whereabouts when it changes slots (with the first half of the fix, which alone had 0, 8 and 4) | 120 | 0 | 7 | 3 |
| A silent new peer is dropped as soon as a note gives its slot to another (where there had been 0, 4 and 2) | 120 | 0 | 6 | 1 |
| A sleeper goes on saying that it slept after it has changed slots | 300 | 23 | 67 | 75 |
| All coordinators prefer the same one of two sleepers | 300 | 9 | 18 | 5 |
| A party that had a place heeds `full` only when it is told so again after 200 ms | 300 | 0 | 34 | 10 |

To have a party tell its peers that it gives up a slot would save at most those 300 ms, and to have it tell the slot's holder to ask at once is what a woken party does anyway. Neither was built.

**Review.** An independent review checked the split of the test, and found it as strict. It attacked the 300 ms with 150 calls that began on lossy links with blackouts, and 80 in which a thief had the name of a party that a newcomer had only just heard.
Nobody was ended, parted or overheard. In one, a party was shown as leaving and joining again as it changed slots.

It found that two who were *talking* lost each other for over half a second as the sleepers woke: 16 of 300 seeds, and 3 of 150 before the fix. In the two that it traced, one followed a sleeper to an annex alone.
[Forwarding between seats](chain-keeps-a-pair-apart.md) has ended that, in all of 600, and the test now checks it.

It traced the refusals too. A full coordinator offered a party that showed one sleeper's slot the first slot that its roll freed, so that two coordinators each put out another sleeper.
The party now waits for the roll of the slot that it shows (`TestAFullDeskLeavesAPartyInTheSleepersSlotThatItWasGiven`, which fails without that). That has had no review.

| 600 seeds | over 5 s to meet | a gap of over 1.5 s | a party too many refused |
|---|---|---|---|
| Before | 0 | 5 | 21 |
| After, and with forwarding between seats | 0 | 7 | 10 |

It is then given a new grant. To let it keep the one that it shows had 3 and 12 without forwarding, and 4 and 10 with it, but led into [Z8c](sleeper-whose-keys-were-forgotten.md).
To free, besides, the old slot of a party as soon as it shows another saved no refusal (4 of 300 either way). Neither was kept.

**Left open, before the roster.** Z8b: that last row (`TestSleepersWhoWakeToAFullCallKeepEachOtherAndOnlyOneIsRefused`). Two coordinators each refuse another sleeper, as they heard the three in different orders or the third has just moved.
Either can dial again. Coordinators that confer would not do this, but each must be able to decide alone.
In the gap that was traced, a sleeper moved into the slot of another, whom their peer rightly kept until a roll had refused it, and for 300 ms more. The two gaps of 4.5 s did not come again in these seeds, and remain untraced.
The first run also failed C10's check 12 times, where a party played a sleeper and then its successor within 50 ms. No case of four at once was seen.

**With the roster** only one is refused, but two lost each other for up to 3 s, in 3 of 300 seeds.

**Cause.** All three had direct paths. One sleeper was given the slot of another, and the coordinators restarted before that other was told. The third still heard it directly,
and dropped every greeting of its successor as "slot in use", without reading the badge. That rule is from when a slot went to whoever was talking. The roster's rule, that the later grant wins, stood behind it and was never reached.
We had suspected the early probes and the greeting of one coordinator. A table of each party's slot, drops and whom it heard, every 200 ms, showed it at once.

**Fix.** A greeting that comes by a relay is read, since a relay seats only the newer ticket. One that comes directly is dropped as before, as anyone who ever had the call's key can send those. To drop the rule altogether was not tried.

| A gap while there is a leader | Before | After |
|---|---|---|
| Over 1 s, from seed 0 | 3 of 300 | 0 of 600 |
| Over 0.6 s, from seed 9000 | not run | 0 of 600 |

The test is unchanged, and has lost its mark. A sleeper that has lost its place still needs a leader for another.
The records of 20 scenarios are the same byte for byte. On 500 calls of the population (seed 550101), bad seconds changed by +0.01 ± 0.02 points against ac4ebfca, with the other changes since then.
