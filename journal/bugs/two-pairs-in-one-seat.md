# Two who collude hold a call's slots at a relay (P1)

**How it showed.** Two former parties whose tickets were still current named each other at a call's standby. Its failover stalled for as long as they stayed.

**Found by** the independent review of `a965b38`.

**Cause.** A seat had room for one holder of each slot, so a relay had to judge between two pairs that look alike. [No rule can](old-tickets-hold-a-standby.md).

**Fix.** It carries both. The second pair gets an annex, which is an ordinary seat with another number, so the kernel's program is unchanged.
Parties that name each other are moved into one seat, all at once and with no packet lost. Those who have yet to meet name the holders in their notes, so set-up works too.

**Test.** `TestTicketsThatWereLatelyRenewedDoNotHoldAStandby`, the first case, failed and passes. New: `TestACallMeetsAndFailsOverThoughOthersHoldItsSlotsAtEveryRelay` and the relay's `annex_test.go`.
`TestNothingThatOtherTokensDoDisturbsTwoWhoTalk` has a fourth fault, in which the intruders name each other during the failover. The wire's table of messages has the new fields.

**Cost.** Joins, Admits and Pongs have optional fields. An annex takes a seat, so one token can hold two at a relay. Media that follows the Join is lost until the Admit, for one round trip.
A set-up past squatters takes over 2 s, as a party awaits another only then.

**What failed.** At first a holder that had fallen silent kept a party in its annex for 15 s. Letting a group that moves displace any holder that a Join could then put out the very party that had just joined, so it displaces only the silent.
And a device that had changed slots, with its Leave lost, was looked for in the wrong seat.

**Review.** An independent review ran annexes on real sockets: on each of the three paths, over TLS, and in the tests' stand-in for a browser, but in no real browser. It broke three things, and mended each with a test that failed.
On the kernel's path, two who took the slots of a pair that had just been moved had its packets dropped until it joined again. Those slots now stay empty for 4 s (`TestNobodyComesBetweenAPairThatHasJustBeenMoved`).
A Join that had opened an annex could be replayed at the call's own seat (`TestAJoinOfAnAnnexIsNotTakenAgainByTheCallsOwnSeat`). And a party in an annex could [close another's connection](ticket-closes-anothers-connection.md).
A later review ran two pairs in Chromium in the same slots, through a restart and a failover (`scripts/audit-browsers pages`).

**Still open.** P1b, with `TestCopiesOfAPairsTokensDoNotKeepItFromARelay` marked. The annex needs a free seat. A thief with a copy of a party's own token can use up that token's annex: with such copies naming others too, 3 of 200 failovers took 1.7 to 2.5 s, and the fourth fault leaves them out.
Some bound is needed, or one token could fill a relay, and whatever it is, a thief's devices look like the owner's and can use it up. Removing the stolen token ends it.

An independent review tried to refute that. An annex for each device, or each address, lets any one old token use up the call's sixteen. To put the oldest annex out lets thieves end a pair that talks, and to keep the oldest lets those who came first keep it out.
Thieves with both tokens can really talk to each other, so no test of talking helps. A greater bound only asks for more devices. It did find [other ways to keep a pair apart](slot-kept-for-a-squatter.md), which needed no copy, and those are mended.
