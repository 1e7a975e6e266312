# The browsers' port sent media to an address that had not proved itself (R5)

**How it showed.** A ticket's holder who forged 124 bytes from a victim's address turned 338 kB on it.

**Found by** the independent review of `a965b38`.

**Cause.** One authentic envelope moved a session without the relay's knowing, and a session got cookies for its first address, which it had never proved.

**Fix.** The relay is given each packet's own address, and replies only there. A browser that moves must Join again with a cookie, as any party does.

**Test.** `TestABrowserCannotTurnItsMediaOnAnAddressThatItHasNotProved` and `TestABrowsersSessionGetsNoCookieForAnAddressThatItHasNotProved` are the first cases, and failed before. `TestABrowserKeepsItsSeatAtANewAddress` gained the Join. `TestBrowsersGoOnAtNewAddresses` gives real Chromium and Firefox new addresses in a call.

**Cost.** A browser at a new address must Join again. In that test, two moves froze each picture for 1.4 to 1.5 s in all. That was not measured before the fix.

**Review.** An independent review read every way in which the port sends: an ICE answer is smaller than its check, the handshake is held to three times what came, and all else goes by the relay's own rules. It found nothing more, and ran the real browsers.
A later one forged a Ping, a Knock, a Probe that asks for news, both kinds of Join, media and an echo from the victim's address, each in a good envelope. No media followed them there.
