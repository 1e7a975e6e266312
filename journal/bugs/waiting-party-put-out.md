# A visitor or an expired token puts out a party that waits (P2)

**How it showed.** An independent review's attackers did so in two ways, each in 4 of 4 simulated calls.

1. A token for the party's name held a desk that had lost its disk. Another called on the party and hung up, and the party was told `replaced`.
2. The party's token expired while it waited for one whose token would have had `since`. A former party greeted it, and it ended as `token_expired`.

**Found by** an independent review.

**Cause.** A party whose peers hung up while a desk refused it gave up every claim. And one whose token had expired gave up on seeing any badge, even another expired one.

**Fix.** The first still takes another slot, which is all that joining up needs, but heeds a refusal no more than any party that waits. The second gives up only on seeing a token that is good.

**Test.** `TestAVisitorThatHangsUpDoesNotLeaveAPartyToBePutOut` and `TestAnExpiredTokenDoesNotPutOutAPartyThatWaits` fail without it.
`TestTwoPairsThatBeganApartKeepTalkingAndAreToldSo` required the first behaviour, of a second device whose peer hangs up. It now requires that the device stays, disturbs nobody, and is refused when it dials again.

**Cost.** That device stays, told `Apart`, until its user hangs up. So do two lone parties whose tokens have both expired.

**Review.** A further review read both mends and the changed test, and ran no attack of its own. The old test required the very put-out that was the bug. The new one keeps every other check, and watches the first pair for longer.
