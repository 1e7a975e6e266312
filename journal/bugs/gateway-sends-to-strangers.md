# The gateway sent to any address that an offer named (N11)

**How it showed.** With no good token, an offer with `a=ice-lite` made the gateway send DTLS to an address of the stranger's choice. Any page could ask.

**Found by** the independent review of `a965b38`.

**Cause.** Between two lite ends ICE checks nothing, and the session began before the token was judged.

**Fix.** Such an offer gets 422. And the media socket now sends only to this machine's addresses, and to those that have made a request, by TCP, with a good token.

**Test.** `TestAStrangersOfferMakesTheGatewaySendToNobody` is the first case, and failed before. `TestMediaGoesOnlyToThisMachineAndToClientsThatHaveProvedTheirAddress` tests the socket alone.

**Cost.** A tool on another machine must send its media from the address that it makes its requests from.

**Review.** An independent review found, by reading, that the 422 was not enough: a lite end also follows any check that has the session's password, so a token's holder could forge one from a victim's address. Hence the limit on the socket. That attack was not run.
Another ran 15 offers that named a UDP and a passive TCP address on loopback, which the socket's limit does not cover: with `ice-lite` spelt in three other ways, on a stream, or left out, and in each DTLS role. Nothing came to either address.
