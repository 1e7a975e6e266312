# The successors of the older audit, and of the roster's marked tests

**The problem.** A fault test may be replaced only by one as strict. Nobody but their author had read what took the place of [the older audit](one-audit.md).
[An earlier review](replaced-tests.md) had judged some deleted tests of the annexes, the desk, the webhooks and the stays only by their names.

**The method.** An independent review read each old test, checker and play (at `52c6befe` and `833328a`) beside its successor, and closed each gap with a test, a check or a play.
It did not break the product's fixes again. The new play `upgrade` found two wrong answers.

## The older checker

`audit/verdict` had eight tests. `check/check_test.py` has taken over from all of them.

| Old test | The successor | Added |
|---|---|---|
| A sound record; a lead that passes; three things that are not excused | As strict | |
| The lab's spoiled records | It lacked the empty record. | A test |
| Each spoiled record (26 cases); each check can fail (33) | All are caught, but some by a looser check. A webhook with other content had no spoiler. | The checks below, and two spoilers |
| Only the time with no relay is added to a failover | **Looser.** With no relay left it asked only for a frame, and not for steady play. Nothing showed that a timely return passes. | Both, in plays with unhurried hang-ups |
| Stays are read in the order of time | Stays are numbered now. But nothing tested the 5 s in which a name that rejoins must meet. | A spoiler, and its sound twin |

| Where the checker had become looser | Now |
|---|---|
| A stored report was compared with `Hangup`'s in five fields. | In all |
| A confirmed account was not held to its receiver's first frame or losses. | It is, in every play. |
| A `PUT` could get a 404. | It cannot. |
| A removal passed though its party had never played. | It fails, in `removals`. |
| `Frame.Stay` may rise though the sender did not dial again. | Left. Order is held by the sender's true stay, so that can hide no frame. |
| A page of the listing is compared by ids, and not by content. | Left. Each read, and the last listing, is compared by content. |
| A `PUT` may get a 429 with a hint. | Left. It is documented. |

## The older plays

| Play | What its successors lacked | Now |
|---|---|---|
| `faults` | A party paused for 0.3, 0.45, 2 and 8 s. Outside `rough`, the four checks for unhurried hang-ups. | `relays` has both. Only `rough` has all of its faults under background calls. |
| `walled` | The same for a party with only TLS, and a drain. | `tcp` has them, but no background calls. |
| `removals` | Removals as leaders fail, and a restart of every relay and coordinator before the tokens return. | Restored, with its twelve calls, times and load. Its links lose 2%, and are not drawn. |

## Marked tests that were deleted

Twelve marked tests of the roster's bugs no longer exist by name. Four more kept their names in another package or world.

| Bug | Old test | Successor | Verdict |
|---|---|---|---|
| K10b | desk: `ACrashedPartysLeaveIsTold…` | `ACrashIsToldOfWithinMinutes` | **Looser:** a peer talks on, and the outage is an hour. Added `TheCrashOfAPartyThatWaitedAlone…`, with 25 hours. |
| K10b | webhook: `AJoinThatACoordinatorHeardAlone…` | `AStayIsToldOfThoughTheOnlyCoordinator…`, `ADeskThatIsCutOffGivesNoPlace…` | As strict. A lone coordinator gives no place. |
| G12b | desk: `ADeskThatOnlyRelaysReach…` | `NoLeaveIsToldOfAPartyThatAnyCoordinatorHears` | The same fault and 14 minutes |
| S24 | `APartyThatFilesItsReportAndTalksOnIsListed` | `FilingAReportEndsAStay`, `…TalksOnIsDropped` | Stricter: of two outcomes, only the refusal passes. |
| G20 | `ALateDeleteThatNamesNoSecond…` | `ADeleteThatNamesNoSecondIsRefused…` | Stricter, in the same way |
| A5 | `…NobodyRemembersTheStaysThatCrashed` | `TwoStaysThatCrashedAreMissedThoughEveryCopy…` | As strict, with a real store |
| J5 | `ACallLeavesARevokedRelayAtOnce` | `…WithoutWaitingForACheckIn`, `RevokingARelaySummons…` | The same 20 and 1.5 s. That a drain does not send it back is held only after a check-in. |
| Z6b | `GroupsThatBeganApartLeave…` | `ACallHasFourPartiesAndOneOfEachName…` | **Looser:** it has desks and no endpoints. Added `GroupsThatDialAtDifferentDesks…`, with the old parties. |
| Z1b | `ANameThatHasLongBeenSilent…ARelayHasDied` | `ANameIsFreeFiveSecondsAfterTheDeath…` | Looser by 1.3 s, [with a reason](replaced-tests.md#with-files-recording-and-scale) |
| V1 | Two of removals that relays withhold | `APartyIsListedAsUntold…` | The same faults, held to a proven limit |
| V1 | `AWatchByUDPOutlastsTheLossOfEveryDisk` | `…ARestartOfEveryCoordinator` | **Not as strict, and cannot be:** no disk has the watcher's address. |
| P1b | annex: `CopiesOfAPairsTokens…` | The same name | 18 thieves for 6, but all with earlier grants |
| E23, S21b | webhook: `…ThatAreAlwaysRefused…` | The same names | As strict, in virtual time |
| G4b | desk: `AnEndingThatComesLate…` | The same name | The same |

The unmarked tests of the relay server's annexes and of the stays' queue tested code that is gone. What they promised besides is held by `server/slot_test.go` and `coordinator/stays_test.go`.
The webhooks' tests of wrong dates, of ids, of a flipped bit and of new disks each have a successor in `webhooks_test.go`.

## Which promises the audit covers

Each id of [the list](../audit/PROMISES.md) was looked for among the checks and the attacks. C2, C16, S1 and S9 to S11 have no check of their own, but are plays under the others' checks.
Browsers have `scripts/audit-browsers`, and IPv6 and host names have `scenarios/networks`. In those the lab's own checker times failovers, and the audit's sees only frames, gaps and ledgers.

**N2, N3 and N4 had nothing.** The play `upgrade` now has the first two, with the real binary of `833328a`, and `keys` has the third. The first run of `upgrade` lost nothing, but:

- The backend got `party.joined` and `party.left` for a removed token that was never let in. The old release records a party that gives up as a withdrawn stay, and the new roster took every open stay for a join.
- `status` said that a relay spoke protocol 1, and failed, 3 s after that relay was upgraded and while it listed it as sound.

## The rig's own faults

- **`busy` did not run by default, and its first part did not try the rings.** The lab's card has one queue, and its loaded relays had two workers or more, of which only the first could send by AF_XDP. Their logs said so, and nobody had read them.
  They now have one worker, and the script fails on that line. On two shared cores the browsers did not start in time. On four idle ones all three paths kept every promise, with failovers of at most 499 ms, though 29 to 62% of seconds were bad.
- **The vanished party's name was the rig's fault.** The attack asked within milliseconds of the party's last packet. A relay says how long ago it heard that, and its word takes time to come, so it can pass for an answer to the roll.
  The refusal is right, since 5 s had not passed, and it is final for that stay. The attack now records its answers, and dials once more within the same 8 s.
  Its first run gave `in_use` after 2.6 s, and then a place at 5.6 s. `desk/crash_test.go` shows the cause in virtual time. The earlier guess, that the party was closed late, only widened the window.
