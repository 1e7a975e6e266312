# Parties that dial as every coordinator restarts can meet late, or stay apart (Z5, Z6)

**How it showed.** In the play `doors`, seed 53816, at 53d2871, once each in 37 calls. All three coordinators restart every few seconds there.

- Late (C17). Four dialled during a restart. Their first grants came 2.1 to 2.5 s after the coordinators were back, they met in two pairs, and the last two met after 5.6 s.
- Apart (C10, C9, B5). Three dialled during a restart and fell asleep before they had met. Two more joined. On waking, five held places. Two of them talked for 2 s and then lost each other.
  After a partition, two pairs in the same slots always stayed apart.

**Found by** the outside check, with real processes.

**Cause.** Each coordinator gives out slots by itself, so two parties can be given the same one.
Those who were not yet talking changed slots quickly enough. But each then went on speaking to the slot's last run, under keys that its successor lacked, for 1 to 3 s. Those who talked never changed slots.

**Fix.** A slot whose run has moved away, or is unaccepted and silent, is hailed too. A hail from a run that was answered draws a hail, and so a new offer.
And a party that talks now makes room if the two groups make one call. It goes on counting as talking, goes back if it does not find its peers, and does so at most three times.

**Test.** `TestFourWhoDialAsTheDesksRestartMeetWithinFiveSeconds` and `TestPairsThatBeganApartJoinUpByThemselves` failed, and pass. On 200 seeds of the first, 74 took over 5 s and the slowest 7.7 s; with the hails, none did.
New: `TestPairsJoinUpAndLoseNoMessageOrVerdict`, `TestLiarsMoveThoseWhoTalkOnlyThreeTimes` and `TestAPartyThatMadeRoomInVainGoesBack`.
In a rerun of `doors` on that seed no message was lost. The late set-ups that were looked into were streams of a sleeper who was a fifth. Two woken sleepers, not yet talking, had gaps of 1.8 and 1.9 s while five held places.

Three tests required that pairs stay apart, and were changed. In `TestTwoPairsThatBeganApartKeepTalkingAndAreToldSo` the second pair now shares one name with the first, with the same checks.
`TestPairsThatBeganApartJoinUpWhenAnyOfThemDialsAgain` requires that nobody was told `Apart`. `TestAtRandomNobodyWhoTalksGivesWayAndNobodyIsApartUntold` allows a change of slots that makes room.

**Cost.** A party that talks used never to move. A move pauses its media for a handshake, 0.2 to 0.3 s at a round trip of 60 ms.
Two good tokens, with places from a coordinator that knew nothing, can bring about three. One that fails pauses it for 0.7 s, five round trips and a handshake. Hello and Welcome each gain two fields.

**What failed.** At first the party that had moved met the other pair at once, and so lost its own peer, who was still in a disputed slot: 13 of 40 seeds failed. It now meets nobody new until a coordinator says that all have room.

**Review.** An independent review sent a talking party false and ill-timed offers, and made the links long. [That stalled pairs for up to 20 s](making-room-stalls-a-pair.md), and is mended.
It read the three changed tests. The second no longer showed that dialling again joins two pairs up, which `TestPairsOnLongLinksJoinUpOrElseAreLeftInPeace` now does.

**Still open.** Z6b: groups that share a name, or are over four together, stay apart and are told so (`TestGroupsThatBeganApartLeaveACallFourPartiesWithDifferentNames`, marked).
No fix is possible while one coordinator must set up calls alone and nobody who talks may be ended: each group was rightly let in, and one of them would have to be. That includes the five of the first case, if no coordinator can refuse a sleeper [within 7 s](sleeper-stays-as-a-fifth.md).

A further review argued against that, on paper, and found no way round. Granting places through Raft while a majority is up leaves the pair that dials on the other side of a cut.
A removal that coordinators make by themselves needs a rule for who goes, and a thief can meet each: it keeps an old place if the earlier wins, asks a coordinator that knows nothing if the later does, and dials on the larger side if that does.
