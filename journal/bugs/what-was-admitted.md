# What the journal admitted and the README left out, item by item (U)

**How it showed.** An independent review of `a965b38` listed 22 defects that only this journal admitted, 16 limits that were written after a failing run, and some checks that had been weakened.
A later one, which wrote no fix, went through them again. Where an id is given, its own file says whether it is mended, and if not it is a known issue with a marked test.

**Found by** the independent review of `a965b38`.

| Defect | What became of it |
|---|---|
| With a wrong clock, a queue one way blanks both; a satellite call plays nothing | [T5, U4](wrong-clocks-blank-a-call.md) |
| An overloaded store acknowledges nothing | [T1](full-link-stopped-the-store.md) |
| One earlier place puts a party out | [T2](talking-party-put-out.md). `audit seats` now tries it from outside. |
| A party with only TCP has no picture | [A4](stalls-over-tcp.md) |
| One picture of four stands still | [F6](picture-stands-still.md) |
| Short of CPU, gaps are 25 times the stall | It does not stand: three runs of `starved` had no gap over 1.5 s. |
| With late feedback a thin link is read too wide | Its harm is [T4](floor-with-late-feedback.md) and [F2](freezes-behind-a-shaper.md). The estimate itself was not measured again. |
| A group can be split between two relays | Only while it moves. In `tcp`, `rolling`, `blackout` and `chaos`, one sender's sound played by two relays in 130 spells, of at most 1.5 s. But see [R9b](drain-with-a-sleeper.md). |
| A restarted relay seats a removed party | Mended: `TestARelayThatRestartsLongAfterARemovalKeepsThatPartyOut` |
| A removal takes five minutes if relays pass nothing on | [V1](removals-and-relays.md) |
| A former party takes its slot at a standby | [P1](old-tickets-hold-a-standby.md) |
| A former party keeps the call key | [D11, P7](former-party-learns-names.md). The spoiled handshake had no test, and is now [P11](removed-party-spoils-a-handshake.md). |
| The page keeps its token | What it saves is now [a stub](refused-reports.md). The tab keeps the token for a reload, and a link is a token. No promise says otherwise. |
| UDP and TLS get twice the rate; forged media at a relay's start | [U3](twice-the-rate.md); [U7](forged-media-shuts-a-new-relay.md) |
| Nothing limits the gateway's requests | [Mended](gateway-unlimited-requests.md) |
| An older coordinator refuses a report for good | [Mended](refused-reports.md). Sealed packets still have no version, and [none is promised](../../docs/upgrading.md) to work with another. |
| `GOGC` grows a coordinator to gigabytes | [Mended](memory-with-gogc-set.md) |
| Two partitions in a row stop the store | [U2](store-waits-though-a-majority-is-up.md) |
| At 7,000 reports a second, 2.5% take over a second | **Not run again.** It was on a busy machine, and no promise bounds it. |
| One flood in six moved two calls | **Not run again** at its million packets a second. At 100,000, `audit attack` has harmed no call. |
| A browser drops only large envelopes; a Firefox tab closed | [Mended](large-envelopes-dropped.md). The tab was a bare trial page, and was not tried again. |
| On Windows a report may not get through a jam | **Not run**, for want of Windows. It then waits in the outbox, as promised. |
| Seven drawn fleets break failover | [R11](fleet-checker-excuses.md) |

| Limit | What became of it |
|---|---|
| Failover needs room on the parties' links; random calls are judged leniently | [T3](tests-pass-by-luck.md) |
| A long link must be declared; and truly | T5; [M2b](link-declared-too-long.md), which had no test |
| After a restart, frames count only from the meeting | [Z2](sleepers-in-a-call.md). The audit allows 5 s for it where a name has rejoined. |
| An end is out of reach behind a queue | [E8](thin-link-ledgers.md), and E8b |
| Never reuse a call's name; leave `GOGC` unset; relays' clocks are within 5 ms | Gone: D11, the mend above, and [M1](relays-clocks.md) |
| Parties get CPU time; order holds within a stay; a 401 for a wrong date; two old disks; the fleet's shortages; the stampede's control | They stay. That review found each unavoidable, or allowed by the brief. |
| 28 TLS connections for a ticket; `since` is true | They stay. The brief does not cover them. |

| Weakened check | What became of it |
|---|---|
| `TestRandomCallsBreakNoPromise` is lenient, and excuses calls that stall with no fault | T3 |
| `TestLedgersSettleThroughRestartedCoordinators` was lenient | It is strict now, with the same call, and passes. |
| `TestTheLastVisitsPlacesPutNobodyOut` left out three places | It has them. |
| Runners tell a party its link's exact delay | The format asks for it. A wrong one is M2b. |
| One shortage excused a whole fleet; no verdict was checked once an end had died; a skip in `loss_test.go` | Mended: R11 and [A10](checkers-excuses.md) |
| Fleets time a failover to the first frame | **It stays**, since their light calls have only beats. The plays `region` and `full` hold whole calls to the strict rule. |
| The stamp tests start again | Only after a counted drop, which A10's review found sound. |

**Test.** Every check of the three checkers was also traced to a spoiled record that makes it fail. Three had none: a fleet's call that is dropped untold, a fleet with no calls, and all of `audit check-lab`.
`TestAFleetsSpoiledRecordsAreCaught` and `TestTheLabsSpoiledRecordsAreCaught` are for them.
The new plays were run on a build that was spoiled on purpose. `seats` caught a long lease, stale packets that pass, a drop with no notice and a restarted relay that keeps no seats. With a log that is not synced, `power` lost 210 acknowledged reports, and was stopped, as the store stayed shut.
The first form of `seats` missed a place that has no MAC, since it made a new token for each Hello. It now keeps the token, and has an expired one, for which the place alone decides, and it catches that too.
