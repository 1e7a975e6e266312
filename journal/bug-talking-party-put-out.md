# Old places, two names or honest latecomers put out a party that is talking (D3, T2, A1)

**How it showed.** After an upgrade, two latecomers put out seven talking parties in 24 real calls. A random attacker put one out in 99 of 100 simulated calls, and one old place did so in 6 of 200 with no fault.

**Cause.** Desks settled a clash by terms and by who said that it heard whom, and a party obeyed any one refusal.

**Fix.** [Whoever is talking stays](slots.md#whoever-is-talking-stays). A party goes by what it hears itself, desks keep holders on disk, and relays keep a holder that a peer names.

**Test.** `TestNoWelcomeButARemovalDisturbsThoseWhoTalk`, `TestNothingThatOtherTokensDoDisturbsTwoWhoTalk`, `TestTheLastVisitsPlacesPutNobodyOut` and `TestTwoWhoDialAfterAnUpgradePutNobodyOut`.
On seed 638201, with real processes, `latecomers` (24 calls) and `redials` (147 stays) broke no promise. `doors` (37 calls, run twice) put out nobody, and left no account waiting.
It still shows B3 and B4 between stays of which one slept or was refused, and C17 wherever a party waits 5 s for a sleeper's place. Once a `party.joined` was lost, as every coordinator was killed in that instant.

**Cost.** After a crash another device always waits 5 s, where it could be 1 s. Hellos and Joins grow. Two pairs that began apart [both stay](bug-pairs-that-began-apart.md).

**Review.** An independent review followed every path to `refuse` and `unseat`, and wrote attackers of its own. It found no way to end a party that is talking, and three ways to harm one, or one that soon would be.

- Whoever had the call key could hail a party from its peer's slot, with a dead relay's address as the source. That passed for a sign of life, so the failover never began: 4 of 4.
  While a slot's party has been silent for under 5 s, nobody else's packet now counts. `TestAFormerPartysGreetingsDoNotHideThatARelayHasDied` fails without that.
- An expired token that said it was talking could move a party that had met its peers, while a roll kept that one from counting as talking, again and again. A desk now moves only one that hears nobody.
  Seed 11 of `TestExpiredTokensKeepNobodyFromMeeting` fails without that.
- A copy of a token [could spoil its owner's ledgers](bug-copy-hangs-up-for-its-owner.md).

Desks that restarted every few seconds never finished a roll, so a sleeper's slot never came free: 6 stays in `doors`, seed 638201. Half of a roll is now kept on disk: `TestASlotComesFreeThoughTheDesksKeepRestarting`. The same seed then had 1.

Two who had met were told that the other had left, and then joined, when one changed slots. It now stays on the roster for up to 5 s: `TestAChangeOfSlotsIsNoLeaving`.

A play also showed a `party.left` for a party whose new slot was taken back, and which then waited for a sleeper's. That is now told only if it has no slot 10 s later: `TestAPartyThatWaitsForAnotherSlotHasNotLeft`.
It is still missing from `/v1/live` while it waits.

`TestNothingThatOtherTokensDoDisturbsTwoWhoTalk` failed now and then, for two reasons of its own. Its world woke parties in the order of a map, and now sorts them.
And it judged a newcomer by the slot that it ended in. In 1 of 240 fresh seeds one had heard the pair from free slots, as it may, and was then moved to a's and refused.
It now judges by every slot in which the newcomer heard either of them.

**Still open.** A roll needs 2.5 s unbroken, twice, after the asker has found the desk again. That one stay waited through two restarts of every desk in 10 s, and was told `full` when the sleepers woke:
`TestASlotComesFreeThoughNoDeskStaysUpForLong`. And what [is left to a party](../docs/protocol.md#what-is-left-to-a-party) that lies.
