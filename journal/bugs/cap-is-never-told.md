# A cap that was set in mid-call was never told to the sender (KX2)

**Found** by an independent test of the clients. `d32179ec` has it too.

**How it showed.** A page with no UDP was capped to 100 just after a message, or during a blip. It went on receiving 8 to 14 times its cap for over 10 s, and was not heard.

**Cause.** To acknowledge a full picture over TCP took more than the new limit on sending. A spent limit drops all that is for a peer, and so dropped the word that would have ended this.

**Fix.** What TCP adds is not charged while a peer that can be reached has yet to take word that its limit has fallen by over half. Nothing could have held those acknowledgements back anyway.

**Cost.** For about a round trip after such a change, a party's own packets take its whole limit, beside the acknowledgements.

**Test.** `TestALimitIsToldThoughAcknowledgementsTakeAllOfIt`.
