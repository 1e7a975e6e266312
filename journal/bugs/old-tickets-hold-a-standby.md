# Old tickets hold a standby, and a call over a day old cannot fail over (P1, R10)

**How it showed.** Two expired tickets that named each other held a call's slots at its standby, for up to a day: failover stalled in 10 of 10 trials. And 25 hours into a call, standbys ignored its own tickets.

**Found by** the independent review of `a965b38` (R10), and later reviews and checks.

**Cause.** A ticket was issued once, and lasted until a day after its token. It said nothing of whether its stay still went on.

**Fix.** A ticket is *current* only until its token expires, and desks [renew](../../docs/protocol.md#renewal) it for eleven minutes at each check-in of a party that holds its place.
At a relay, lapsed tickets cannot vouch for each other against a current one with a newer token. They are still accepted for a day, so failover needs no coordinator.
A new ticket has new keys, and a relay has one for each party. So a seated party only shows its new ticket, and changes over twice a day.

**Test.** `TestTwoOldTicketsDoNotHoldAStandby` and `TestACallFailsOverHoweverOldItIs` failed, and pass. The second's world stands in for the endpoint, and was made more like it:
it has one token where it had a fresh one for each Hello, shows its place and lease, and checks in. New: `TestACallFailsOverAfterTwoWeeks`, `TestOldTicketsKeepNobodyFromMeeting`, `TestRenewedTicketsKeepTheirSlotsAtTheRelaysAndFailOver`,
`TestARenewalKeepsASlotWhoeverListensForIt`, `TestASeatedPartyChangesOverToATicketThatIsHoursNewer` and the desk's `lease_test.go`.

**Cost.** Hello gains `lease` and Welcome `renewal`, about 800 bytes at each check-in from ten minutes before a token expires. Such a party sends one Join more every 7 s. There are no more Hellos. None of this was measured.
A pair whose tokens have expired, and which no desk has renewed for eleven minutes, can now lose its slots at a relay to a newer token that a desk has given them. It is not ended, but must find another relay.

**What failed.** By reasoning, and not built: "the newer ticket wins" lets any desk that has lost its disk throw a talking pair off its relays. Places in Raft would not help a relay,
which must judge two tickets with no coordinator. At first a renewal was kept with the addresses that parties leave, where a rival's address kept it out.

**Review.** An independent review read the leases and the relay's claims, and found the change to the second test's world as strict as before. It too found no rule for a relay that an attacker with two tokens could not turn on a talking pair, and built none.

**Still open.** Tickets that are current held a standby too, until relays came to [carry both pairs](two-pairs-in-one-seat.md).
A party whose backend key was changed [is now renewed](thief-stays-in-its-call.md) (P6). After 12 days a link's counter no longer dates its replies, though failover still passed.
