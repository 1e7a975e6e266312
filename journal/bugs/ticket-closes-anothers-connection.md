# A ticket for a party's slot closes that party's connection to a relay (P13)

**How it showed.** In an independent review of [annexes](two-pairs-in-one-seat.md). One who sat in an annex sent a packet over TLS under the call's own number, and the relay closed the connection of the party that talked in that slot.
And any ticket for a browser's slot, however old, ended that browser's session by opening three of its own and sending a Ping in each. That needed no annex. Both could be repeated at will.

**Found by** an independent review.

**Cause.** So that one ticket cannot take every connection, a relay keeps one for each lane of a call, and three browsers' sessions for each slot. It closed the oldest, whoever's that was.

**Fix.** It closes only those that are neither seated nor listening.

**Test.** `TestAnAnnexEndsNoConnectionOfThoseWhoTalk` and `TestATicketForItsSlotEndsNoSessionOfABrowserThatTalks` failed, and pass.

**Cost.** A lane may have a connection for each of its call's seats. A second connection for a lane takes the relay's lock once. That was not measured.
