# An eavesdropper's quicker copies stall a call (P16, P16b)

**How it showed.** In an independent review, in virtual time. One who has no key sees both parties' Presences, and sends a copy of each to the other party from its own address, in 1 ms where theirs take 15 or more. It drops and alters nothing.
Two who had a relay and no direct path lost each other for 1 to 5 s at a time, in 4 of 4 seeds. In a call that has had a removal, 3 of those 4 pairs had not met after 6 s. Pairs with a direct path and a relay talked on, though some did not meet.
A first form of the attack failed on the same seeds at 7347648, so the proofs of P11b did not cause it. Nobody is ended or overheard. In the two cases that were followed further, the pair talked once the copies had stopped.

**Found by** an independent review.

**Cause.** There are two. A Presence is taken once, and vouches for the path that it came by, so the true one is dropped as a replay and the relay's path is never heard.
And the copies carry the challenges and echoes of a direct path that is blocked. That path is then proved, at the peer's true address, and the sender keeps going back to it though no media arrives by it.

**Fix.** A packet is sealed for its way, relayed or direct, by a bit that is not sent (`wire.MarkDirect`). A copy of a relayed packet then fails to open from any other address, and uses up no counter.
While a relay works, a direct path may rest only on a host that the peer has named in its whereabouts: both the address that was challenged, and the source of the echo. One that was proved elsewhere is dropped as the relay's path opens.
And while copies from elsewhere outrun a direct path's own packets, those count as its signs of life, though they are dropped as replays.

**Test.** `TestCopiesThatComeFirstStallNoCall` and `TestCopiesThatComeFirstKeepNoTwoFromMeeting` are the first cases, and have lost their marks. `TestCopiesOfEveryPacketStallNoCall` copies media too. All three fail without the fix.
In 64 calls of 30 s under such attacks, relayed and direct, begun before or after the two met, no sound paused for over 34 ms once they had had 3 s to meet.

**Cost.** No packet changes its size or its time, but direct packets are sealed otherwise, so old and new parties have no direct path. A direct packet is copied once more before it is opened.
A party whose NAT shows its peer another host than it shows the mirrors, or that has learnt no public address, stayed on a working relay where it might have gone direct, which [could stop its call](nat-pool-kept-to-a-far-relay.md).
After a NAT has moved a party to another host, the call may use a relay until it has said where it is. Neither was measured.

**What failed.** A replay window for each source address let 119 of 120 pairs meet under a weaker form of the attack, but would take any old Presence again from each new address.
Taking a Presence a second time only from a relay, and within 32 counters of the newest, let all of 8 pairs meet where 5 had. The stalls stayed, at 2 to 5 s, so it was not kept: it loosens the rule for replays, and the same attacker still stops the call.
With that, an echo was made to prove a direct path only if it came from the address that was challenged (`a ==` the source in `route.prove`). Then no call stalled and every pair met, on the tests' seeds.
But if the attacker also passes on what is sent to its own address, it proves that as a path, and the stalls were 0.4 to 9 s. That takes no more power, so the two rules were not kept. They were not run against the simulated networks.

To drop every packet from a host that was not named, while any path works, would lose media when a NAT moves a party. It was built, and given up for that reason.

Against P16b, the direct way was shunned for 8 s, and twice as long each time. These are 32 relayed calls of 30 s. The attacker shared the parties' host or forged their addresses, and passed no media, one packet in ten, or all for 2 s in every 4.

| Shunned | Pauses over 100 ms | Their sum | The longest |
|---|---|---|---|
| Never | 196 | 67 s | 1.3 s |
| When Presences come by it and no media does, while a relay works | 128 | 36 s | 0.8 s |
| The same, even before a relay works | 127 | 35 s | 1.1 s |
| Also whenever the peer falls silent on it | 63 | 32 s | 1.1 s |

Each halves the harm and none ends it. The first two shun an honest path whose sender pauses for 100 ms. The last sends every direct call to a relay after any outage, and failed three of `route`'s tests. None was kept.

**Review.** An independent review read the fix, and ran real calls behind a NAT that moved to another host, or showed the peer another host than the mirrors, while relays were killed or dropped large packets. Those kept their promises. But with that second NAT, and relays that became 220 ms away or were held to 150 kbit/s, 4 of 4 calls had no picture one way for 23 s though the direct path worked. With the far relays, the commit before had no gap. No eavesdropper was run.

**Still open.** P16b (`TestCopiesFromTheSendersOwnAddressStallNoCall`, marked): an attacker that can send from a party's own host, or from anywhere while no relay works, can still become the direct path, and drop what it likes.
Until it does so, its packets are exactly those of a good direct path, so no rule can refuse it without refusing those. It then costs a failover, which only sending all media by a relay as well would hide. Shunning can only make that rarer.
