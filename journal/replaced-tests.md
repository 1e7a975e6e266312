# Are the replaced fault tests as strict?

**The problem.** Since `833328a`, places are granted by [a roster](roster.md), webhooks come from the logs, and ledgers are [settled by one function](settling.md). About 130 test functions went or were renamed, and many more changed.
A fault test may only be replaced by one as strict, so an independent review compared each at `833328a` with its successor. It had under half an hour.

**The method.** Compare tests function by function, since most had moved. Then break each fix and run its test ("broken", below). For bugs that one seed held, draw fresh seeds at both commits.
It found one successor that did not need the store's record of stays, and several guarantees that had lost their tests. The restored tests show no wrong answer and no lost data.
Another review has meanwhile shown that **A5 and V2b are only narrowed,** in `coordinator/recovery_test.go`: both come back when most disks are lost.

## Bugs that are called fixed

| Id | The successor | Checked by |
|---|---|---|
| A5 | **Weaker than it looked.** No call reconciles while the roster lists a party of it, and its crashed parties were still listed. So it passed with nothing copied to the store, and only one other of the stays' tests failed. The endpoint's successor loses disks one by one, not at once, and applies a rule of its own. | Broken; two tests added |
| K10b | As strict, for a crash, a restart and an outage. The lone coordinator's case is gone with C17. | Broken |
| G12b, G4b, P15b, Z1b | The same faults and limits. | Broken |
| S24 | As strict: the stay ends. A changed client is dropped within 8 s. | Broken |
| P1b | Stricter in numbers. Thieves now have only earlier grants, as the roster gives no later one for a slot in use. | Broken |
| J5 | The same 20 s, but the test called the desk itself, so nothing held the coordinator's part. | Broken; one test added |
| G8b | Now through a whole restore. With adoption off, `TestARestoreRegains…/5` fails, but `TestAWrongRestore…/0` passes; why was not traced. | Broken |
| W2e, W2j | Stricter in what must agree. Frames in doubt may now be `unheard`, by design. | Broken |
| W2i, L5, H5, L2 | Unchanged or stricter, and they failed at `833328a`. | Read |
| V2b | The same fault, but it passes only because a lone coordinator now admits nobody. So does its unmarked twin with an empty disk, which hid that two empty ones admit that token. | Read |
| A11, U6b, V3b, Z6b | The same faults, as far as they can still be made. | Read |
| G20, G13 | The request that caused them now gets a 400. | Read |
| E23, S21b | As strict, and with more events. | Read |

The sender's bugs were mostly held by one or two seeds, and any change draws those anew. These are failing calls of each test's own scenario and limit, from seed 770001.

| Id | `833328a` | `61f7d55d` | Verdict |
|---|---|---|---|
| R15d | 13 of 40 | 0 | Fixed in this scenario. |
| J4 | 26 of 200 | 0 | Fixed. |
| T3h | 9 of 300 | 0, and 1 a few commits before | Much rarer, and still open. |
| J6 | 2 of 120 | 0 | Too few to show a fix. |
| F2b, behind 32 kB | 37 of 60 | 0, and 2 a few commits before | Much rarer. Behind 1.6 kB it still fails. |
| F2g | 3 of 400 | 2, for 3.6 and 4.8 s | **Not fixed,** though its one seed passes. |
| F2f | 8 of 120 | 5 | Its new mark is for an old bug. |

## Bugs that became limits

All were read, and V1's was broken.

| Id | The successor |
|---|---|
| V1 | Two of three make the same fault, and require `untold`. The third wiped every disk, and now only restarts. After a wipe the party is not listed until it checks in, so only `complete_since` says anything. |
| U2 | Unchanged, and still marked. |
| M2b | The same call. Each frame's true age is within `Age + Assumed`, and some must be late. |
| W4b | No tool is behind in it. It requires that every frame says that nothing bounds its age, which covers that. |
| Z3, W2f, E4c, E4d | The same faults. They require what the product says, and no wrong count. |
| E8b | The same queues, and no wrong count. That the store then settles is asserted only for Z3's sleep. |

## Deleted or loosened

| What | Verdict |
|---|---|
| The endpoint's `troubles` wait for an election before anyone dials, and keep a majority | Nothing justified the wait. **Restored** in `endpoint/election_test.go`, with C17's 5 and 15 s: a late, a fifth, a second and the same device, old places, and no majority. All pass, on three sets of seeds. |
| A sleeper or its successor may win | **Restored** for a successor that has its place, through each upset. |
| A slot comes free though every desk restarts each 2 s | Given up with C17: no leader lasts for a roll. **Restored** for one desk that does so. |
| Pairs that join up lose no message or verdict | **Restored,** for parties that join as desks restart. |
| The annexes' tests of races, replays and removals | They also held for plain slots. **Restored** in `relay/contest_test.go`. |
| The rest of the annexes, rooms, lures, queues and spools | Gone with what they tested. |
| No refusal disturbs those who talk | Changed with C10. A party now believes any one coordinator's refusal, and any later grant. No test gives it a spoilt one. |
| A `DELETE` voids a token that was dated ahead | Gone with `as_of`. By a clock that is behind the token's, it gets 204 and the party stays. The manual says which clock to use. |
| A coordinator that cannot save its places still sets up calls | No longer so if its roster's disk has failed. **S5 still promises it,** and is not among the changed promises. |
| `TestManyGroupsOutliveTheirRegion…`, loosened after it failed | Against the rule. **Restored** as a subtest marked T3: one call of 24 is late, and the mean is 1,018 ms. |
| `TestAPictureIsSharpSoonAfterItsLinkWidens`, from 14 of 24 to 11 | Not needed: its cases give 20 to 24, so 14 should be put back. |
| A stray file's last report is dated an hour ahead | As strict. Its first report has still expired. |
| `TestNoCrashedStayIsForgotten…` needed a cut-off coordinator to admit | Changed with C17, and stricter: that one must give no place, and no answer may be partial. Its crashed parties are still listed, so `coordinator/crashed_test.go` holds the store's part. Read, not run. |
| F2g and F2b had no marks | Marked in `promises/leftover_test.go`. |

## New marks on tests that passed

No seed or limit of a test from `833328a` was changed among these, and each mark has a measured old rate. But a marked test can no longer fail, and the tests of shares beside them are looser.
Three were measured again, from seed 880001. None is worse by two deviations alone, but each is worse in both independent samples, so these are probably small regressions. No cause was found.

| | `833328a` | `1d2799a9` | The first sample |
|---|---|---|---|
| T3: a group's slowest failover, mean of 240 | 926 ± 12 ms | 958 ± 13 | 922, then 969 |
| T4: streams over TCP that stop for over 0.9 s, of 800 | 223 | 256 | 51, then 69 of 200 |
| F5: calls that stop when the way back falls, of 600 | 1 | 4 | 2, then 5 of 420 |

## Not reached

Nothing was run with real processes or browsers. The browsers' tests, the store's, the gateway's and the audit's were only read as differences. The relay server's annex tests and the deleted tests of stays' queues and removals were judged by name.
The roster's model, the new tests of consensus and the upgrade's were not read. The old rates behind the other new marks (F5 on a direct path, F2b's stops, seed 76) were not measured again.

## Two more, read afterwards

- `TestARelayRenewsItsIdentityAsItRunsAndTakesNewFleetKeys` failed once in CI: it ended, and stopped a coordinator that it had just restarted, before that could catch the signal. It now waits for each to answer. Another independent review found that stricter, and no fault in the product.
- The browsers' play of a pair that only a relay hears keeps the limits of the play of annexes that it replaced, but **is not as strict.** Nothing in it shows that the pair's Hellos were really blocked, and no play in a browser has a slot change hands any more.

## Since `92e4461b`

An independent review read the differences of the tests, helpers and checkers. It ran only simulated tests: nothing with real processes or browsers, and no play of the audit.

**Weaker without a sound reason, and restored.**

| Test | What had gone | Now |
|---|---|---|
| `TestASpoiledRelaysDelay…` | Its seed failed, with 11.0% for 10.5, so it took the mean of four. | That seed is a test again, marked T3s. Twenty other seeds give 7.2% before and 7.4% after. One of them has a late failover at both commits, of 1.6 s and then 2.7 s, which no test holds. |
| `TestThePictureAlwaysStarts…` | F2k's mark, for one call, hid five more and the fast receiver. | Those are held with no mark, but for two of the four thinnest links. |
| `TestSleepersWho…KeepEachOther…` | An election excused even the two who need no leader. | They have 1.5 s again. The test also failed in 3 seeds of 300 while there was a leader, so Z8b is no limit, and has its mark back. |
| `TestTwentyCalls…`, 3 MB | F9's mark left no bound at all. | 3 s with no mark. |

**Weaker, as the product now fails them.** Each keeps its seed and limit, under a mark. The rule asks for a fix.

| Test | Limit | Measured | Held with no mark |
|---|---|---|---|
| Twenty calls behind 3 MB (F9), a regression | 1.5 s | 1.6 | 3 |
| Sound alone leaves a dead relay (T3s), a regression | 0.37 s | 0.40 | 0.46 |
| Sound over TCP at 12% loss (A4) | 95% | 90 in one stream | 15 streams of 16 |
| Severe loss both ways (F5) | 1 s | Seed 127 is over too | 198 seeds of 200 |

**Weaker, with a reason.**

| Test | The reason, and what is left |
|---|---|
| The gate's pin, replaced by hand once it refused | [A chosen trade](dips-and-late-news.md), and no fault test. The 15.4 kbit/s are a real loss, with a standard error of 2.2. One more call breaks the floor. |
| A removed token that was dated ahead (V2b) | Disks are now lost only after the 204. After a 202 the old fault remains, and the known issues say so. |
| A relay that is stopped with a packet in hand (R16) | A stop can follow any look at the clock. The next packet is still held to the rule. |
| A jam or a satellite, with wrong clocks (T5) | No receiver can tell which way is slow. It must say so, and play with right clocks. |
| 16 of 20 parties on bad networks may crowd a relay for 3 ticks, not 0 | Until they slow down, that looks like R4c's limit. |
| A report after new keys (D20) | It must be signed, and needs `keys inherit` or a new token. An unsigned one could be a thief's. |
| The audit's B4 excuses a call in a gap | Its joins may be lost. But it takes the coordinator's word for which calls a gap touches: only `TestACallThatBeginsAfterALossReconciles` bounds that. |

**As strict.**

- `check/reported.go`: the manual already said that a camera is off only after a second. Both bounds move together, and the tolerance is the same. The checker's other changes affect only calls with named tracks.
- `.ci/run` runs every package in each mode that it did, and the gateway's browser tests too. Its functions, given stand-ins, failed for a check that failed early, late or in the foreground, or was missing. Time limits for hangs are longer.
- The page's two tests of greeting have successors in `endpoint/signalling`. The desk's test of a key that is taken out no longer shows that the answer is not held; three tests there fail if news is made to wait.
- The refused report, the late report's leave, the 202s, the shut store's setup, the audit's reason `unknown`, the codecs' and the shared screen's tests, and the simulators' greeting. The rest follow renamed code or only add. The deleted `BenchmarkBrowsers` had no limit.

## With files, recording and scale

**The gap after a lost roster.** Its test failed once in CI, and the product was right. The test read the clock at 26.9992 s, slept 50 ms, and only then joined, but it took that reading for the first event's date.
The gap was told to begin at 27.000 s, before any join could have been sent. It now reads the clock once the first party has its place, and lets a second pass before anything else happens.
A gap begins at a whole second, so the old test could notice a late beginning only if a second turned during its 225 ms. With the gap made to begin half a second before its end, the new one failed 4 times in 4.

An independent review read every change to an existing test since ac4ebfca.

| Test | Verdict |
|---|---|
| The gap after a lost roster, above | Stricter. It now excuses only a gap that begins between the first join and its answer. |
| A name after a relay's death | **Looser by 1.3 s, and rightly.** The coordinators hear the same of a sleeper as of one who talked to the dead relay until its end, so the old limit demanded a wrong answer for the second. The successor has 20 seeds for one, and a lower limit. It kills the call's relay, where the old one killed the standby. |
| A stay that had no place | **One guard is gone, with its feature.** The old test showed that a copy of the token could not withdraw such a stay, and now it can. A roster test shows that no withdrawal undoes a place that was shown. Its wait went from 3 s to a minute, which was never a promise, and it no longer goes through the driver. |
| Mistyped revocations; caps on any link; a cloud's allowance; long reports; the marks taken off A4c, A5e, A5f, F9 and Z8b | Stricter, with the same seeds and limits. |
| A trial with a lost webhook | As strict, and no longer a matter of luck. |
| `check`'s guard on wasted bytes | It skips a sender of files, which no older scenario has. So nothing guards that sender's overhead. |
| Four who dial as the desks restart | **Looser.** Seed 9 is marked Z8c, and nothing bounds how late that call meets. The other seeds and the limit are the same. |
| The load's parts | **An easier workload,** with the same assertions. Its calls now dial over a ramp, so it no longer tries them all in one instant, nor with connections of their own. |
| One brief queue (`leg`) | Its warm-up now follows the estimator's constant. The assertions are the same. |
| `check`'s address families | As strict. Failover is not owed by a relay that an end's family cannot reach, and the loss of a family is now timed. |
| The endpoint's world; sealed rows; a bad name on the command line | As strict. They follow tracks, another row of the same group, and the new rule for names. The rest only add. |

## The tests that were loosened after failing (K107 to K126)

| Id | Now |
|---|---|
| K107, K124 | Already restored. |
| K108 | Its 13 seeds are marked T3, and held to all else. Unchanged. |
| K109 to K114 | Each first limit is [searched for and counted](rare-bugs.md). |
| K115, K117 | Not restored. Each original asked for what no node can know: whether a dead relay heard a party, and an address that no disk has. |
| K116 | It dials in one instant again, as well as over a ramp. That passed 5 of 5, and is left out under the race detector. |
| K118 | The original is back, marked: the relay is crowded for two ticks. |
| K119 | Not restored. The signature that it tested is gone, so a copy of a token can still withdraw a stay that never showed its place. That belongs with K56. |
| K120 | Desks that all restart each 2 s are back, marked. The thieves cannot have later grants. The browsers' play is still less strict. |
| K121 | Three coordinators again, and now all running. With room for only 20 connections it then failed 13 of 20 times, probably since the peers' own count. With 100, and 125 idle, it passed 35 of 35. |
| K122 | Kept. Each changes how a test reaches its case, and no assertion. `no_majority` is [the right answer in a stall](bugs/three-tests-failed-on-a-crowded-machine.md). |
| K123 | A key frame has 5 s by the wall again. The rest change only how a test starts or keeps its seat, and are kept. |
| K126 | B4 excuses a gap only near a loss in the audit's own record. A sender of files is held to the guard on wasted bytes. C17 from a majority's return is a decision. Still looser: a fleet's failover is timed to its first frame, and [three checks](successors.md#the-older-checker). |

## Two pins, the means and the list of promises

An independent check, at `035223d0`. For [the two below](#two-that-passed-by-luck) it played 90 fresh seeds there and at `d32179ec`, and drew each test's verdict 4,000 times from those calls, made worse by arithmetic.

| How often it fails, of 100 | The original | Its successors |
|---|--:|--:|
| F5o as it is: a mean of 158 kbit/s at both commits | 20 | 0 |
| 4 kbit/s thinner | 37 | 5 |
| 8 thinner | 57 | 71 |
| 12 thinner | 76 | 100 |
| T3f as it is: 1.4 ± 0.25 moves in a call, and 1.0 ± 0.17 at `d32179ec` | 38 | 0 |
| Twice as many | 72 | 69 |
| Thrice | 90 | 100 |

| What | Verdict |
|---|---|
| F5o and T3f | The same calls and limits. **As strict for a loss of 8 kbit/s or twice the moves, and looser below that,** where the originals also failed by chance. Neither bug is shown to be new. |
| T3, in a few draws | Stricter than with two draws, but its count fails only if all ten do. The test of 120 calls beside it is what holds the rate. |
| The gate's pin, replaced by hand again | **Looser than at `d32179ec`,** by 27.9 ± 2.0 kbit/s of 1,202, where the gate allows 15. That is [the cost of a fix](jitter.md#the-cost), so it was not put back. Bad seconds are 0.10 ± 0.11 points higher, which `--update` would also have refused. The calls, the limits and the counts of broken promises are the same. Its first 20 calls were played again at its commit, and agree. |
| `audit/PROMISES.md`, against the list that was made at `d32179ec` | As strict. No row is gone, and none has another promise or another breach. N6 and C17 have narrower exceptions. |

## Two that passed by luck

One more field in a Hello drew every simulated call anew, and two tests with fixed seeds failed. Over many seeds, `69f72acb` fails them about as often, so each shows an open bug. They keep their calls and limits, and are now [counted](rare-bugs.md).

| Test | At `69f72acb` | Now | Bug |
|---|---|---|---|
| `TestTheFloorHoldsAcrossAnOcean`: the worst 5 s are under 135 kbit/s | 2 of 200 | 3 of 200 | F5o. A stop or lost sound still fails it, now in 60 calls for 10. |
| `TestASenderKeepsItsNetworkWhenTheQueueIsAReceivers`: calls with three moves or more | 33 of 90 | 32 of 90 | What is left of T3f |

No fix was tried for either. **An independent check found both looser than they were,** since a count allows 11 of 60 and 21 of 24. So each also has a test of its mean, and no call across the ocean may be under 120 kbit/s.

That check also found:

- `TestAPictureThatHasResumedDoesNotFreezeAgainInAFewDraws` could not fail with a count of two. It now has ten.
- In `expiry_test.go`, the test of two clocks had come to ask for up to a minute for answers that were owed at once. **Restored.** It passed 24 runs, and 8 under the race detector.
- The test of a resize waited for a line of the log, and no longer checked the manual's 5 s. **Restored:** it stops once, 5 s after the rest are ready. The test of OX8 now also requires the coordinator's reason, and the drill requires the refusal's text, and a refusal just when one runs `d32179ec`.

## Since `035223d0`

An independent review read every test that lost or changed a line, up to `498f9a57`.

| Test | Verdict |
|---|---|
| Two clocks; the stop before a resize; OX8; the drill of a resize | Stricter. The first two are as they were before they were loosened. |
| A porch full of silent connections | Stricter for a while, and then put back as it was. CF4 has a new test, which lets a silent crowd keep parties out for 5 s of every 15. |
| A full disk that is far ahead (DI4); a visit that runs over (YX1) | Stricter. Each old case passes with no mark, and DI4's mark has a harder one. |
| An encoder that gives nothing; a thin direct path; removals by HTTPS; a screen's encoder | As strict, with more cases. |
| A stay from before a restart (CB4) | **Its mark came off with an easier case.** The founding is now settled, and a second after the join. No test has the time before it is settled. The loss of disks keeps the mark. |
| A camera that stays AV1 | **Looser, and rightly:** its picture was dithered, which is the bug KF3. It now has a noise of 3 levels for 1. The case that must leave AV1 is harder. |
| A peer's false word (CX6) | As strict. Its new twin asks for the opposite answer to the same requests, so only a change of protocol can pass both. |

It read the new real-time tests for races, and found none. On three cores, seven at once, these passed every run: the porch 30 in its stricter form, two clocks 20, and 5 each of a cut-off coordinator's two and a resize's lost writes.
Alone, a refused call's report passed 5, and the store's tests of a loss and of a full disk 3. YX4 and DI4 showed 3 times in 3. None of these runs had the race detector.

| Not run, or tight | Why it could fail on a busy machine |
|---|---|
| The porch | It has one try of 2.5 s, of which the door takes one second. |
| The stop before a resize | It has the manual's 5 s, and one try. |
| Five cameras in `devices.test.mjs`; not run | Each needs 4 of its 7 seconds to be scored. |
| Every watch is copied; not run | It has the 2 s of its twins, with real processes. |

The changes for DI4 and CB4 were then undone, so those tests are as at `035223d0` again.

## The flood of Hellos: was it heavy?

`TestReportsAreStoredAndListedDuringAFloodOfHellos` failed once at `cfc11765`, only by its check of its own flood: 1,332 Hellos were unanswered at the last instant, where it wants 1,500. Yet 136,564 had failed, and every report was stored and listed.
That check is older than the bounded queue, which turns the surplus away at once. A flood now also counts as heavy if half as many Hellos as there are parties were last told to come back. What it asks of the coordinators is unchanged.

Our first replacement counted any Hello without a Welcome. An independent review found that a flood which could not even connect would have passed, and gave this one.
