# An eavesdropper's quicker copies stall a call (P16)

**How it showed.** In an independent review, in virtual time. One who has no key sees both parties' Presences, and sends a copy of each to the other party from its own address, in 1 ms where theirs take 15 or more. It drops and alters nothing.
Two who had a relay and no direct path lost each other for 1 to 5 s at a time, in 4 of 4 seeds. In a call that has had a removal, 3 of those 4 pairs had not met after 6 s. Pairs with a direct path and a relay talked on, though some did not meet.
A first form of the attack failed on the same seeds at 7347648, so the proofs of P11b did not cause it. Nobody is ended or overheard. In the two cases that were followed further, the pair talked once the copies had stopped.

**Cause.** There are two. A Presence is taken once, and vouches for the path that it came by, so the true one is dropped as a replay and the relay's path is never heard.
And the copies carry the challenges and echoes of a direct path that is blocked. That path is then proved, at the peer's true address, and the sender keeps going back to it though no media arrives by it.

**Test.** `TestCopiesThatComeFirstStallNoCall` and `TestCopiesThatComeFirstKeepNoTwoFromMeeting` are marked.

**What failed.** A replay window for each source address let 119 of 120 pairs meet under a weaker form of the attack, but would take any old Presence again from each new address.
Taking a Presence a second time only from a relay, and within 32 counters of the newest, let all of 8 pairs meet where 5 had. The stalls stayed, at 2 to 5 s, so it was not kept: it loosens the rule for replays, and the same attacker still stops the call.
With that, an echo was made to prove a direct path only if it came from the address that was challenged (`a ==` the source in `route.prove`). Then no call stalled and every pair met, on the tests' seeds.
But if the attacker also passes on what is sent to its own address, it proves that as a path, and the stalls were 0.4 to 9 s. That takes no more power, so the two rules were not kept. They were not run against the simulated networks.

**Still open.** All of it, and a fix is left to try: those two rules, and shunning for longer each time a path by which Presences pass and media does not. That changes how every call chooses its path.
