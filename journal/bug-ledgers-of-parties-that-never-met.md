# Parties that never met can confirm a wrong count (W2g)

**How it showed.** In an independent review. Two parties share 10 s, or 500 frames of each kind, find no path, and settle by notes. All 500 are lost, and both ends confirm:

| | Confirmed as lost |
|---|---|
| Nothing else happens | 554, with the second that is allowed for dialling together |
| The first had slept for a minute before the second dialled, or its date had stepped by one | 185 |
| The second's date steps by a minute while it waits | 1,501, and 115 the other way |
| The coordinators add a minute to each note's age | 0, both ways |

**Cause.** A note says how many frames its writer had captured when it hung up. `newPeer` finds the first that is owed by proportion, as if they had been captured evenly since it dialled, which a sleep or a step makes false.
And with no packet between the two, the note's `age_ms` is the only link between their clocks.

**Test.** `TestPartiesThatNeverMeetConfirmOnlyTheTimeThatTheyShared` is marked, but for its control. It lacks the third row.

**Still open.** No fix was tried. The sender has its own history of captures, and could say where the ledger starts, as it does for the end. A leap of either clock could leave the ledger unconfirmed.
A false age could be bounded by when each party first saw the other's note.
