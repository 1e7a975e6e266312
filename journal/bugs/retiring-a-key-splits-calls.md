# Retiring a key split the calls that were under way (PR11, CR13)

**Found by** independent tests of the operator's procedures and of the core.

**How it showed.** A key was retired during a call. One party then dialled again, with a new key's token that had `since`. Both had places, and never met.

**Cause.** A party whose key may no longer sign met nobody new, so that it could not lurk for the next visit. That made no exception for its own visit.

**Fix.** It meets a newcomer whose key is good, if that token's `since` is its own or is from before it joined, and the roster lists its place. `TestARetiredKeysPartyMeetsOnlyNewcomersToItsOwnVisit` shows it.

**Cost.** Both parties need the new SDK. Without `since` they still cannot meet, and are told so.

**The same, for one that comes back (EV4).** A party of a retired key that lost its place did not meet one who had joined meanwhile. Its new badge shows only when it came back, which a lurker from an earlier visit could show too.
The desk knows when it first joined, so the Welcome now lists such places in `returned`, and the party judges itself by its first place.
The tests are `TestANewcomerIsToldOfARetiredKeysPartyThatComesBackToItsVisit` and `TestARetiredKeysPartyThatComesBackMeetsThoseWhoJoinedItsVisitMeanwhile`.
