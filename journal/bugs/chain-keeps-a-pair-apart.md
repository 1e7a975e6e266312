# Liars can part a pair at a relay by a chain of names (P14b)

**How it showed.** In an independent review of [annexes](two-pairs-in-one-seat.md), in virtual time. A and B talk. At the standby M names A, which hears or awaits it, and also Y, which sits in B's slot.
When their relay died, A and B did not hear each other again. That is P14, which another review found and mended meanwhile: a party went alone if its group had somebody in a slot where it hears another.
`TestOneWhoIsOnlyAwaitedKeepsNoPairApartAtARelay` and `TestAMemberWithASecondTokenKeepsNoPairApartAtARelay` fail without that.

**Found by** an independent review.

**Cause.** But liars can bring that rule about. M is in the call, and sits in an annex beside Y. Z takes M's slot in the pair's seat, and is named by one whom A awaits. A then goes alone to M, and neither it nor B can come to the other.
A relay sees a chain of four whose ends have one slot, so to move them it must cut a link, and liars can make the same chain with the pair at an end or in the middle. No rule for moving suits both.

**Fix.** No link is cut, and nobody goes alone any more. A packet also goes to those in the call's other seats whom its sender names, and who name it (`link` in `relay/annex.go`). Admits and Pongs list their lanes.
Only the process does that: the kernel's program passes on the packets that name such a slot.

**Test.** `TestLiarsLureNobodyAwayFromItsPeer` has lost its mark, and is otherwise the same. `TestAnyTwoWhoNameEachOtherAreCarried` has ten devices that name anyone. Both fail without the fix.
`TestEveryLinkOfAChainIsCarriedOnEveryPath` has real sockets, and fails on the kernel's path without that part. P14's tests pass without its rule, and so do its seven seeds and 300 new ones.
It had also shown with no liar: in seeds 18 and 183 of `wakeAsFive`, two who talked lost each other for about a second as sleepers woke. Their longest gap is now 23 ms.

**Cost.** No packet changed. Packets between seats take the slower path, and their further copies count against the sender's rate. Every other packet costs the kernel's program one more test, which was not measured. The program was not loaded on an old kernel.

**Review.** An independent review had ten devices name anyone, send to every lane, replay each packet and be removed one by one. Nothing passed twice, or to or from one that was removed: `TestNothingPassesBetweenSeatsTwiceOrToOrFromOneThatWasRemoved`.
By reading, a copy goes to another seat only by both parties' word, and is charged once on the kernel's path too.

**What failed.** In place of that rule, those who hear each other were moved without those who are only awaited. That passed the first test above but not the second, which takes only two tokens, so it was not kept.
