# A call is slow to leave a direct path that has become thin (J6)

**How it showed.** Two parties on 3 and 6 Mbit/s talk directly. Then the direct way alone falls to 100 to 250 kbit/s, with a queue of 30 kB and no loss. The relays stay wide, and feedback is prompt.
With real processes 11 of 48 streams stopped for 1 to 3.6 s, and 6 played 50 to 110 kbit/s for 4 to 10 s. One of the three runs was on a machine that stalled, and had 2 of those stops. An earlier build had 3 of 32, which is too few to tell the two apart.
In the simulator, at a fall to 100 kbit/s, 4 of 120 streams stop, for 3.1 to 6.3 s.

**Found by** an independent tester of the sender.

**Cause.** Not traced.

**Still open.** `TestACallSoonLeavesADirectPathThatBecomesThin` is marked.
