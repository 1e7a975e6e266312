# Old places, two names or honest latecomers put out a party that is talking (D3, T2, A1)

**How it showed.** After an upgrade, two latecomers put out seven talking parties in 24 real calls. A random attacker put one out in 99 of 100 simulated calls, and one old place did so in 6 of 200 with no fault.

**Found by** the independent review of `a965b38`.

**Cause.** Desks settled a clash by terms and by who said that it heard whom, and a party obeyed any one refusal.

**Fix.** [Whoever is talking stays](../slots.md#whoever-is-talking-stays). A party goes by what it hears itself, desks keep holders on disk, and relays keep a holder that a peer names.

**Test.** `TestNoWelcomeButARemovalDisturbsThoseWhoTalk`, `TestNothingThatOtherTokensDoDisturbsTwoWhoTalk`, `TestTheLastVisitsPlacesPutNobodyOut` and `TestTwoWhoDialAfterAnUpgradePutNobodyOut`.
On seed 638201, with real processes, `latecomers` (24 calls) and `redials` (147 stays) broke no promise. `doors` (37 calls, run twice) put out nobody, and left no account waiting.
It showed [sleepers that stayed as a fifth party](sleeper-stays-as-a-fifth.md) and [a lost `party.joined`](join-lost-in-a-crash.md). It still shows C17 wherever a party waits 5 s for a sleeper's place,
and B3 for frames from before two met, in a call that a name rejoined, which that promise excepts.

**Cost.** After a crash another device always waits 5 s, where it could be 1 s. Hellos and Joins grow. Two pairs that began apart [both stay](pairs-that-began-apart.md).

**Review.** An independent review followed every path to `refuse` and `unseat`, and wrote attackers of its own. It found no way to end a party that is talking, and three ways to harm one, or one that soon would be.

- Whoever had the call key could hail a party from its peer's slot, with a dead relay's address as the source. That passed for a sign of life, so the failover never began: 4 of 4.
  While a slot's party has been silent for under 5 s, nobody else's packet now counts. `TestAFormerPartysGreetingsDoNotHideThatARelayHasDied` fails without that.
- An expired token that said it was talking could move a party that had met its peers, while a roll kept that one from counting as talking, again and again. A desk now moves only one that hears nobody.
  Seed 11 of `TestExpiredTokensKeepNobodyFromMeeting` fails without that.
- A copy of a token [could spoil its owner's ledgers](copy-hangs-up-for-its-owner.md).

Desks that restarted every few seconds never finished a roll, so a sleeper's slot never came free: 6 stays in `doors`, seed 638201. [A roll now outlasts restarts](roll-starts-again.md).

Two who had met were told that the other had left, and then joined, when one changed slots. It now stays on the roster for up to 5 s: `TestAChangeOfSlotsIsNoLeaving`.

A play also showed a `party.left` for a party whose new slot was taken back, and which then waited for a sleeper's. That is now told only if it has no slot 10 s later: `TestAPartyThatWaitsForAnotherSlotHasNotLeft`.
It is [listed](waiting-party-not-listed.md) meanwhile.

`TestNothingThatOtherTokensDoDisturbsTwoWhoTalk` failed now and then, for two reasons of its own. Its world woke parties in the order of a map, and now sorts them.
And it judged a newcomer by the slot that it ended in. In 1 of 240 fresh seeds one had heard the pair from free slots, as it may, and was then moved to a's and refused.
It now judges by every slot in which the newcomer heard either of them.

A second independent review read the handshake, badges, tallies, rolls and the relay's claims, and found no way to end a party that is talking, to enter a call, or to hear one while off the roster.
Its own attackers [put out a party that waits](waiting-party-put-out.md) in two ways, and [chose a talking pair's relays](former-party-chooses-relays.md) with an expired token.

A third attacked changes of slot, annexes and `replaced` with attackers of its own. It [ended a party that talked](crashed-stay-replaces-its-successor.md) by a wrong date, and parted pairs by [a failed move](failed-move-parts-a-pair.md) and by [a chain of names](chain-keeps-a-pair-apart.md).
All but the last, where the liar is in the call and has three more tokens, are mended. By reading, it found no way to enter or overhear one.

**Still open.** What [is left to a party](../../docs/security.md#what-is-left-to-a-party) that lies.
