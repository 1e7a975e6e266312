# A relay's health and free seats were untrue (NE2, NE7, PR9)

**Found by** independent tests of networks, and of the operator's procedures.

| | How it showed, and why | Fix |
|---|---|---|
| NE2 | After 4 s of loss, relays refused calls for minutes and showed free seats. What a hidden limit kept back was not published, and came back at one seat in 30 s. | The table, `status` and `free_seats` have those seats as reserve. After 15 s with no loss, a limit that was met only once gives back one in 4 s. |
| NE7 | A relay that nobody could reach was `ok`. Nothing tried its address. | While it has no call, each coordinator knocks every 2 s. Four silences are a trouble. |
| NE7 | Sends that the host refused did not lower its health. | Those to seated lanes now do. A reply's address may be forged, so it still does not count. |
| PR9 | A relay that was drained and stopped failed `status`. | One that falls silent as it drains is not listed. |

**What failed.** Giving seats back at once let calls into a real limit, in `TestARelayWhoseOutputIsPolicedSlowsItsCallsAndAdmitsOnlyFailover`.

**Still so.** A Pong does not tell of a hidden limit, since parties believe it for too long. A relay's TLS, IPv6 and browser ports are not tried.

**Cost.** A real limit is met once more before it is believed. Coordinators must be allowed to reach the relays by UDP, or `status` fails while one is idle.

**Tests.** `TestSeatsThatAHiddenLimitKeepsBackAreNotOfferedAndSoonTriedAgain`, `TestARelayThatDoesNotAnswerAndKeysThatLetNobodyJoinAreTroubles`,
`TestARelayWhoseHostRefusesToSendItsCallsMediaSaysSo` and `TestARelayThatDrainedAndLeftIsNoTroubleButDifferentSecretsAre`.
