# Another's arrival put out a party that was talking (NE1, ME6, ME14)

**Found by** independent tests of networks (NE1) and of the clients (ME6, ME14).

| Id | How it showed | Cause | Fix | Test |
|---|---|---|---|---|
| NE1 | In a direct call with no relay in reach, a second device took a talker's name. | The roll is called through the relays, and such a party said Hello only every 20 s. | After 2.5 s with no relay, a party that hears a peer keeps a Hello waiting at each coordinator. A roll wakes that. | `TestASecondDevicePutsOutNoTalkerThatHasNoRelay` |
| ME6 | A sleeper that came back after a namesake ended the call of a peer whose token had expired. | Whom a party had met was read from its slots, which the namesake had taken. | It keeps the keys of the last 1,024 stays that it has met. | `TestAStayThatComesBackAfterANamesakeIsNoStrangerToAnExpiredToken` |
| ME14 | Those two could not settle through the coordinators. | The desk dated the sleeper's join anew, after the other's expiry, and withheld their notes. | It remembers when a stay first joined. If it has forgotten, it takes the token's date. | `TestAStayThatComesBackStillReadsTheNotesOfThoseItMet` |

**Not chosen.** A relay could testify only to parties that it has heard, but the talker would still be unasked for 20 s. The first join could be carried in the place, but coordinators of `d32179ec` refuse a place of another length.

**Cost.** Direct calls hold a request at each coordinator while they have no relay. NE1 and ME6 need the new SDK.
After a restart, a desk may pass notes between a stay that has come back and a party whose token was good when that stay's was made, though they never met. They still cannot talk.

The first form of NE1's fix went by the relays' answers alone. Those can be 3 s apart, so half of all relayed calls opened connections to every coordinator for nothing, which `TestALimitIsKeptThroughAFailoverAndTheCallGoesOn` caught. A party that hears a peer through a relay now does not listen.
