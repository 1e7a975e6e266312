# A watch by UDP drew packets to any address, and could be blinded (V1c)

**How it showed.** In an independent review of [the watch](removals-and-relays.md). A watch from a forged address drew five packets there, of 264 bytes with their IP and UDP headers, for one of 156.
Four more of the same token, such as an eavesdropper records on their way to other coordinators, pushed out the party's own, which was then told of no removal. And a stream of forged Notices kept a party from ever renewing its watch.

**Found by** an independent review.

**Cause.** A watch paid for its Notices in padding, and proved no address. It was good at every coordinator, for ever. Each new Notice made the party pay again half a second later, and so put that moment off.

**Fix.** A coordinator takes a watch only with a recent cookie of its own for that address, and otherwise sends one shorter answer. Nothing is paid for, and nothing that comes puts off the next watch but its one answer.

**Test.** `TestRecordedWatchesDrawOnlyAnAnswerAndBlindNobody`, whose first form gave the figures above, and `TestForgedNoticesDoNotPutOffTheNextWatch`, which fails without the fix.
`TestAWatchIsToldOfItsCallsRemovalsInNoMoreBytesThanItSent` became `TestOnlyAWatchersOwnAddressIsToldOfItsCallsRemovals`. It no longer bounds the bytes to a watcher, whose address is now proved, and allows a replay from elsewhere the one answer.
The test with real processes and no room passes as it was.

**Cost.** The formats of a watch and its answer changed. A first watch, and the first after a coordinator restarts, takes one more round trip. The load was not measured again.

**Review.** An independent review found that the answer was not signed. An eavesdropper near the party could answer each watch first, with a false cookie or with the word that it was taken, and then none ever was.
The answer now ends in a MAC under the watch's key, which costs 8 bytes and leaves it shorter than the watch. `TestForgedAnswersKeepNoWatchFromBeingTaken` fails without that, and the test with real processes passes.
By reading, one who gets its copy of each watch to the coordinator, and the true answer to that back, before the party's own can still do it. That is the race of [P16](copies-that-come-first.md).
The replaced test is as strict for every address that has not proved itself, but for the one shorter answer.

**Tested.** An independent review read the signed answer and reran the watch's own tests, and found nothing. It was not attacked on real processes.

## The race that was left

**Cause.** The party cannot tell which of two signed answers is for its own address, since behind a NAT it does not know that. So it showed the eavesdropper's cookie, and heard that the watch was taken.

**Fix.** The eavesdropper cannot stop the true answer, so the party always learns of the race: one watch is both taken and refused. It then relies on that socket no more.
If none is left, it asks for a watch by HTTPS, [as a party with no UDP does](removals-and-relays.md#a-party-with-no-udp). `TestAWatchIsNotReliedOnIfAnEavesdroppersCopyAlwaysComesFirst` and `TestAPartyWhoseWatchIsCopiedAsksForOneByHTTPS` fail without that.
The first replaces a marked test that required a watch by UDP to be taken. To try each cookie in turn would pass that one, but an eavesdropper with many addresses can offer any number.

What remains is V1: coordinators with no room even for that.
