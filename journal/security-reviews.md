# Reviews of the keys, and of the tests that changed

The first review's findings are in [doors](doors.md) and [keys](keys.md), and the second's in [the promises](audit-runs.md#the-handshake-and-keys-an-independent-review).
This is the third, at `bf632f0`, by a review that wrote none of the code. It read the handshake, group keys, expiry, slots, removal, settling and the relay's admission,
and attacked them in the endpoint's and the relay's virtual time. It did not attack the store, the web ports or the kernel's path again.

## What it found

Nothing opened media, let one party speak as another, let an expired token meet anyone new, or kept a removed party listening. That is from reading, and from the existing tests.
But six things let a token harm its call or a relay. Each test failed before its mend. The review made these mends. [The audit](audit.md#the-sixth-review) has since tried all six, and got round the second.

| Harm | Way in | Mend | Test |
|---|---|---|---|
| High | **A second device or a fifth party put out a live party**, by asking again 5 s after it was refused. The roll had stopped, so the holder's silence passed for death. | Silence counts only while the roll is called. | `TestAskingAgainAfterTheRollDoesNotFreeATokenOrASlot` |
| High | **An earlier place, even with an expired token, put out the party of that name in mid-call.** Each redial raises a place's term, and being in touch was the claimant's own word. | For a name, a peer's word comes first, and the loser waits 2.5 s for it. | `TestAnOldPlaceCannotPutOutTheDeviceThatIsInTheCall` |
| High | A listener with another ticket for a slot named the seated party's run, which is no secret. The relay took its key, and dropped the victim's packets. By a Join, the same trick hid it from its removal. | A run is one holder's. | `TestAnotherDeviceCannotPassForARunByNamingIt` |
| Medium | One address with many tickets took every place for listeners. | It gets its share. | `TestOneAddressTakesAQuarterOfThePlacesForListeners` |
| Low | A removed party overwrote its successor's address at a standby. | Void tickets cannot listen. | `TestARemovedPartyCannotRubOutItsSuccessorsAddress` |
| Low | A replay kept an address listening for a minute. | Rising counters, and a young cookie. | `TestAReplayKeepsNoAddressAlive` |

Leaving an address also rewrote all the call's listeners in the kernel, under the relay's lock. Now it rewrites one. Listening amplifies nothing: the address must be proven, and copies are charged to their sender.
`TestALaneFollowsItsPartyToANewAddressRunOrSeat` had been red since `7290185`: a relay summoned the whole call when a run was replaced. It now summons only that run.

**What failed.** A peer's word first settled slots too. After every coordinator had restarted, two newcomers then moved a call that was under way, and an existing test caught the 160 ms gap.
**A wrong guess:** that a 100 ms gap left after the second mend was the small price of a change of slots. It came 5 s in, and was the first finding.
What is [still open](audit-runs.md#the-handshake-and-keys-an-independent-review) is listed with the promises.

## A failure that looked like chance

`TestAnExpiredTokenGainsNothingFromAPeerThatVanished` failed once, on a branch that changed only the sender. Nobody had got in, and the test was right: the newcomers met after 7.7 s, where it allows 7.
One was refused the vanished party's slot at the relay, and then shunned that relay. The branch lacked `80d919f`. Without that, 7 of 100 such calls were late; with it, none of 2,000, and the slowest took 4.6 s.

## The first review's thirteen findings

CI runs all of these. The review read them, and did not undo the mends to see them fail.

| | Test |
|---|---|
| 1 | `TestRequestsWithNoTokenCannotShutTheDoor`, and the two after it |
| 2 | `TestOneExpiredTokenCannotExhaustACoordinator`, `TestAStoredReportIsNoLargerThanTheLimit` |
| 3, 11 | `TestParties`: a recording, which is also searched for the call's name |
| 4 | `TestOneRelaysKeysSpeakForNoOtherAndCanBeRevoked`, `TestFalseNewsOfARelayExpires`, `TestStolenRelaysMakeNoTicketForAnyOther` |
| 5 | `TestTheBackendsKeysNeitherReadNorEraseTheStore` |
| 6, 9 | `TestParties`: names, a second device, a redial, the outbox. `TestARemovedPartyHearsNothingMoreAndCannotComeBack`, and the reload in `page.test.mjs` |
| 7 | `TestRejoiningDoesNotResetAPartysRate`, `TestOneAddressTakesAQuarterOfTheSeatsAndOfTheReserve` |
| 8 | `TestSendingLessDoesNotSlowFailover/voice-only`. It runs only in the simulator, where the finding was made with real processes. |
| 10 | `TestBareConnectionsFromOneAddressCannotShutOutAnother`. Its victim has another address than the attacker. |
| 12 | `TestTheLastFrameNumberDoesNotWrap` |
| 13 | `TestEveryReadOfReportsIsLoggedUnderAName` |

## The runners tell a party more than that its link is long

The format of scenarios has a runner say that a link is long. Since `cc01dfb` ours also give its least delay, from the scenario. The endpoint reads no scenario, and any application can set that option.
But it is an exact figure where an installer has a rough one, and the results lean on it:

| | With the exact delay | Declared, with the default of 238 ms |
|---|---|---|
| `calls/satellite`, 30 seeds from 11, bad seconds (7% allowed) | 3.7% | **20.1%** |
| `sweep --satellites 100 --seed 11` | 18.5% | 35.5% |
| `sweep --population 400 --seed 11` | 9.6% | 9.8% |
| `audit/open/declared-jam.yaml`, whose link takes 168 ms | nothing plays, so nothing is late | **1,120 late frames** |

To repeat the last column, leave `LongDelay` out in `internal/proving/sim/party.go`. The exact figure scores no better than the declaration of shape that it replaced. What it buys is the deadline behind a standing queue.
So the satellite figures hold only for an application that sets it, and the default is a false promise on a link of 150 to 238 ms.

## Tests that changed since `79c94dc`

The review read every change to a test, scenario, checker and generator, up to `c89507d`.

| Change | As strict? |
|---|---|
| The late joiner's and the crashed party's tokens now have `since` | The promise changed, and the tests with it: what they asked for without the claim was the way in. Same limits, in more troubles. The 11 minutes' wait tested a lifetime that is gone. |
| The desk's test of vouching became one of `since` | Yes, for the rule that replaced it. |
| False relays, on four seeds; the reason `SlotTaken` | Stricter; the same. |
| The simulator gives up settling 27 s after the end | Yes. The checker is unchanged, and the SDK does the same. |
| The declared link's test states its 220 ms, and the runners state theirs | **An easier workload**: see above. |
| The store's fault plan on separate machines, run again | Yes, as recorded: the script made a second bad disk, only its wait changed, and both runs are in the results. The script is not in the tree, and was not seen. |
| The audit's checker orders a party's stays by time, not by their files' names | Yes, and the old order was wrong. No rule changed, and a late ledger is still caught. |
| The audit's attack with an expired token was rewritten | Stricter: every pair, with the same times. |
| About 40 tests left the plain `go test` | CI runs each, twice. |
