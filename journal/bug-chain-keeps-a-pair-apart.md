# Liars can part a pair at a relay by a chain of names (P14b)

**How it showed.** In an independent review of [annexes](bug-two-pairs-in-one-seat.md), in virtual time. A and B talk. At the standby M names A, which hears or awaits it, and also Y, which sits in B's slot.
When their relay died, A and B did not hear each other again. That is P14, which another review found and mended meanwhile: a party goes alone if its group has somebody in a slot where it hears another.
`TestOneWhoIsOnlyAwaitedKeepsNoPairApartAtARelay` and `TestAMemberWithASecondTokenKeepsNoPairApartAtARelay` fail without that.

**Cause.** But liars can bring that rule about. M is in the call, and sits in an annex beside Y. Z takes M's slot in the pair's seat, and is named by one whom A awaits. A then goes alone to M, and neither it nor B can come to the other.

**Test.** `TestLiarsLureNobodyAwayFromItsPeer` is marked.

**What failed.** In place of that rule, those who hear each other were moved without those who are only awaited. That passed the first test above but not the second, which takes only two tokens, so it was not kept.

**Still open.** All of it. M is on the roster, and removing it ends this. A relay sees a chain of four whose ends have one slot, so it must cut a link, and liars can make the same chain with the pair at an end or in the middle.
So no rule for moving suits both. What is left is to forward between a call's seats, by whom each sender names. That needs a table for each sender on all three paths, the kernel's too, and was not tried.
