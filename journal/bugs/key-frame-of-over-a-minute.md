# The picture never started if a key frame needed over 68 s (E1b, E1c)

**How it showed.** With key frames of 1 MB on a link of 120 kbit/s, no picture played in 150 s.

**Found** during the fixes or their review.

**Cause.** A receiver remembers 2,048 frame numbers, and the sender keeps every frame that waits behind a large one. Both limits were kept as an age, though it is the later frames that use them up. Those could never have played.

**Fix.** Once a layer's receivers have all waited 30 s for one large frame, no more are ordered until it has arrived or stopped moving. A reference's age is counted from the last frame that was made.

**Test.** `TestThePictureStartsThoughItsKeyFrameTakesOverAMinute` has lost its mark. It keeps the first case, and adds larger frames between, an encoder that makes only key frames, and TLS. It fails without the fix.
`TestNoFrameIsFollowedOnceItIsTooOldToLeanOn` asked for the opposite on the same link, to bound the frames that are kept. It has the same link and limits, but its encoder now goes on when it is not asked to. That fewer frames wait when it obeys is in the first test.

**Cost.** None in a call whose frames cross within 30 s. A camera that was off for over 68 s goes on from its last reference, where it made a key frame.

**Review.** An independent review read the fix and the changed test. With an encoder that obeys, that test's case cannot arise any more, and the other test bounds the frames that are made. With one that does not, its limits are as they were. It is as strict.

**Fix, for groups.** The old limit held for a receiver that shared its layer with one that was not waiting, since frames were made for that one. Now those who are not waiting are moved to another layer, at the cost of a key frame.
In calls of three with key frames of 1 MB and 50 frames a second, a receiver on 160 or 180 kbit/s had a picture within 200 s in 4 of 6, where it had in none. From 200 kbit/s it always had.
A test that wanted both pictures in one call of four failed without that. Nothing changes unless a frame has taken 30 s.

**What failed.** Moving whichever was cheapest moved the one that waited, which then began again: at 160 kbit/s it had no picture.

**Cause, of the rest (E1c).** In the other 2 of those 6, the fast receiver also missed about 45 s of its picture. An independent review traced four causes.
Packets for both waited behind the slow one's resends. What waited for its downlink was taken for a queue on the uplink, so the planner made no frame for the fast one.
The encoder was told to drop the key frame before it had arrived, so nothing could lean on it. And the slow one had been moved to another layer before it counted as waiting, so frames went on being made on the first.

**Fix.** A packet that has waited 2 s goes to each receiver in its turn, and no longer counts against the uplink if it waits for a downlink. A bulky frame is kept while it is on its way. One who waits for it is put back on its layer.

**Test.** `TestThePictureAlwaysStartsForOneOfAGroupThatHasBarelyRoomForIt` has lost its mark, keeps its cases and limits, and has two more. The weaker test above, `TestThePictureCanStartForOneOfAGroupHoweverLongItsKeyFrameTakes`, is now one of those.
In 18 calls at 160, 180 and 200 kbit/s the slow receiver always had a picture, and the fast one played over 97% of its own. With the first of the four mends alone, 5 of the 18 failed.

**Cost.** Such a packet is uploaded more than once. Nothing changes unless a packet has waited 2 s, or a frame is far over its order.

**Review.** An independent review found a fault in one of the four mends. Where an encoder is far over every order, the bulky frames on their way filled all eight references, and pushed out the only one that had arrived.
Only the oldest on its way to each receiver is now sure to be kept. `TestBulkyFramesOnTheirWayDoNotPushOutTheReferenceThatHasArrived` fails without that.
It also ran 30 calls of four with key frames of 200 kB or 1 MB, thin links, loss, and a slow receiver that left, crashed or slept, with the mends and without. Nothing hung or played out of order, and the ledgers of the other three agreed.
The fast receiver never played under 3,297 of 4,000 pictures, where it had played as few as 997. The slow ones did better in some calls and worse in others.
The two tests that were made one are as strict, now that it wants over 9,000 pictures, as one of them did, and not 9,000 or more.

**What remains.** Such a link has barely room for a picture at all, so few of its frames are sent: 66 to 319 of 10,000 at 160 kbit/s. With key frames of 3 kB it played a sixth of them at 180 kbit/s, and next to none at 140.

**Tested.** An independent review read the last mend, and ran four real calls of three with frames of 8 to 200 kB, far over their orders, while a relay was killed. Nothing played late, out of order or without its reference, and all ledgers agreed. The fast receivers had no long gap. Those at 500 kbit/s had gaps of many seconds; in three of the calls the encoder made more than their links could carry.
