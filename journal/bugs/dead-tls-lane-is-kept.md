# A party with no UDP kept a dead connection for 5 s

NE10, found by an independent test of a party's networks. When IPv4 died beside IPv6, or a NAT forgot its connections, the call froze for 4 to 5.8 s.

**Cause.** Only 5 s of silence ended a lane. A shorter limit would end lanes that are merely behind a queue.

**Fix.** When a Ping on the lane in use is overdue, a rival is dialled beside it. Anything heard on the old lane dismisses the rival, and the rival takes over only if its whole handshake comes first. The simulator's lanes do the same. With real processes the gaps are now 0.46 and 0.26 s.

**Cost.** A connection is begun for nothing at each long stall of a lane.

**Test.** `TestALaneThatDiesInSilenceIsReplacedBeforeItIsGivenUp`, which takes 5.3 s without the fix.
