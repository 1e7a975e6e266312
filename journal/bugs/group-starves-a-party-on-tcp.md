# A group sent no picture to a party that has only TCP (T3d)

**How it showed.** The longest of the [late failovers](late-failovers.md) in random calls took 7 to 15 s, while the sound played and the downlink had megabits to spare.
The play `rough` met it too, with seed 120552: after a drain, one party of four saw nobody for 6.6 s.

**Found by** the outside check, with real processes.

**Cause.** A leg over TCP is given as little more than it has delivered. A new connection's slow start, or a timeout, makes it look full, and it then falls as low as 280 kbit/s, which holds one sender's floor.
But the receiver shares that among its senders. Each got 70 to 150 kbit/s, and so sent no picture, and nothing was delivered that could raise the rate. A sender's own first guess at a new relay was under the floor too.

**Fix.** While the leg is not full, each of several senders is given 400 kbit/s, or its part of the most that the link has carried in a second, if that is less.
That record outlasts a change of relay, and wears off while the leg stays full. The first guess is no less than 400 kbit/s either.

**Test.** `TestAGroupsPicturesKeepReachingAPartyOnTCP` fails without the fix. Of 32 such calls, 4 had a gap of 1.9 to 4.8 s, and now the longest is 1.2 s.
In 24 simulated calls made after the one in `rough`, the worst picture was frozen for 3.9% of the time, from 16.6.
Random call 33, which failed the lenient rule in 1 draw of 12, did so in none of 64, and in 1 of 64 more after another change. So it is held to that rule again, with the other marked calls.
`TestTheLatestRandomCallKeepsTheLenientRule`, a marked search for a draw that fails, now passes or fails by chance.

**Cost.** A downlink of 450 kbit/s, which has no room for three pictures, plays 40 frames of sound a second, from 43. At 700 kbit/s it plays 50, as before, and the longest gap in 24 calls is 1.1 s, from 3.3.

**Review.** An independent review found that the fix costs sound after a fall (T3g). The old bug was worse, so the fix stays.

**What failed.** To give 400 kbit/s whatever the link had shown mended a little more, but cost a fifth of the sound at 700 kbit/s. To multiply only the 280 kbit/s by the number of senders left the other ways down.

**Still open (T3g).** When such a downlink falls from 5 Mbit/s to 700 kbit/s with 3% loss, three senders keep overfilling it. Under 45 frames of sound play a second, of 50, where all did at `7347648`. See `TestAGroupsSoundOutlastsTheFallOfADownlinkOverTCP`.
A window that is full for want of room looks like one that is full for a timeout, and each way of heeding it more brings the old bug back:

| The record of what the link has shown | Sound a second, 4 calls | Of 48 calls of the old bug, those with a gap over 1.5 s |
|---|---|---|
| As it is | 42 | 0 |
| Drops at once to what a full window delivered | 49 | 4 |
| So, but only at the second full window in a row | 47 | 2 |
| Drops to the last second's bytes at the second | 47 | Not run |
| Is capped at what three senders need | 42 | 0 |
| Is capped, and wears off in every full window | 46; but on 12 other calls 44.6, from 44.7 | 0 |

**Tested.** An independent review read the mend for T3d, and ran one real call of three whose party on TCP fell to 700 kbit/s with 2% loss. It played 88% or more of the pictures in every 4 s, and no promise was broken.

**Mended later (T3g).** [The bound that made the first bug is gone](../tcp-by-its-trains.md), and this fix with it. Both tests pass, and the second has lost its mark.
