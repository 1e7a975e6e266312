# Old packets in its socket kept a sleeper from peers that had forgotten it (H11)

**How it showed.** With real processes, [a sleeper whose keys were forgotten](sleeper-whose-keys-were-forgotten.md) took 5.4 to 9.4 s to be heard again, where 5 s are promised. With an empty socket it took under a second.

**Found by** an independent review of the latest fixes.

**Cause.** It takes a new handshake only from a peer that has been silent for 5 s. As it woke it read the packets that had waited, and so began those 5 s again.

**Fix.** What is read in the first 300 ms after a sleep does not end that silence, unless more keeps coming.

**Test.** `TestOldPacketsInItsSocketKeepNoSleeperFromPeersThatForgotIt` fails without the fix.

**Cost.** None that was seen. Such packets still pass for a peer that can be reached, for 1.5 s.

**Review.** An independent review ran it on real processes. Four paused sleepers were heard, and heard their peers, within 0.8 s.
