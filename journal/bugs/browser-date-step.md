# A step in a browser's date made the others play seconds late (W2, W2f)

**How it showed.** After one browser's date went 5 s forward, the other painted 214 of 306 pictures late, up to 4.4 s after capture, and counted them as played. The stepped party saw nothing for 11 s.

**Found by** the independent review of `a965b38` (W2), and later reviews and checks.

**Cause.** A page has no clock that counts sleep, so the Worker adds each forward step of the date to its own. A peer's bound on that clock only tightens, and so was out by the step. So were the party's own bounds, and all its estimates of delay.

**Fix.** A page cannot tell a step from a sleep, so nothing is assumed of either. The Worker calls `Endpoint.Leap` before the endpoint sees the new time. Both ends drop their bounds, their pace and what waits to be played; the party forgets its legs too. A peer gets no media until it has echoed a time since the leap. A leap is at most 12 hours, so a date that jumps from 1970 wraps no counter. A relay's clock then shows how much time really passed, and the rest is kept out of the report's length and bad seconds. A step back made the worklet hold its sound for as long, and then play it: it now drops what it holds.

A native party has no such bug, by reading: `steady.Clock` reads the date once, and then the kernel's uptime. No machine's date was stepped, nor any suspended.

**Test.** `TestAClockThatLeapsMakesNobodyPlayLateAndTheCallGoesOn`: steps of 150 ms to 12 hours, sleeps, and both, in a call of three. Without `Leap`, every case with a step plays a frame that is older than its `Age`. The first case, "a browser whose date is set forward makes nobody paint late", passes in Chromium and has lost its mark. Another steps by 5 s, back by a minute and forward by 50 years, and the ledgers are confirmed. In the lab, a Firefox whose C library stepped its date by 5 s had Chromium paint 465 of 470 later pictures late at a965b38, and none of 609 now. The simulated device in `world_test.go` gained a clock of its own.

**Cost.** Presence has a new flag and field, sent only after a leap. A leap costs a key frame each way; in the test all four streams are whole again within 2 s, and in the lab the longest gap was 239 ms. A leap was not measured on a satellite, where the echo takes a round trip. A call with no leap sends what it did before.

**What failed.** Dialling again as a new stay or run was given up on paper: it needs a coordinator and a token that has not expired, and splits the ledgers.

**Review.** An independent review ran 300 simulated calls of three whose clocks leapt at random, 14 times each, from dialling to settling and with up to 20% loss. No frame was older than its `Age`, and every call went on. In two, a step just after hanging up used up the time to settle, and left ledgers unconfirmed. A leap no longer counts towards that time, and all 300 pass. `TestClocksThatLeapAtRandomMakeNobodyPlayLate` keeps those two and four more.
A further review stepped the date while the peer was missing the first tallies, and broke that mend in two ways. The peer placed the hang-up by the new clock, cut its count to nearly nothing, and the account was `disputed`. And a step of over 5 minutes passed for the peer's silence, so the party gave up at once.
A time from before a leap is now placed by the bound from before it, and a leap after hanging up is no silence: `TestAStepInTheDateSpoilsNoCountThatIsStillOnItsWay` fails without them. In 200 random calls with one or two such steps or sleeps, every account agreed.
The cost is that a page which wakes after hanging up may wait the usual 18 s for a peer that has gone.
It also found that a leap or a freeze within 0.4 s of hanging up was scored: 10 bad seconds in a call of 3. Scoring now ends there: `TestNoSecondAfterAHangUpIsBadForAPartyThatSlept` fails without that, for a page and for a phone.
Another ran 120 random calls with up to five steps at either end around a hang-up, and a peer that was off at times. All ended, and 117 agreed.
In the other 3 (W2c) the date stepped twice or more after hanging up, the peer cut its count too short, and the account was `disputed`: only the bound from before the last leap was kept.
The bounds from before the last 16 are now kept, and a time that none of them places cuts nothing. `TestTwoStepsInTheDateSpoilNoCountThatIsStillOnItsWay` fails without that, and all 120 calls now agree.
An independent review found that with its relay gone, a step of an hour was stored as an hour of bad seconds. A peer's clock is now a witness too, and so is a relay that was first heard after an earlier step.
`TestAStepInTheDateIsNoSleepThoughItsRelayIsGone` fails without that. A lying peer can at most keep a real sleep out of the report, or have a step counted as one.

**Fix (W2f).** With no relay or peer heard both before and after it, a step was stored as a sleep. A coordinator is now a witness too: a page's Hello asks for its clock, each leap draws a Hello, and no answer to an earlier one counts.
What no witness has ruled on is stated in the report, as `unsure_seconds`. A witness of an earlier leap now counts though another has ruled on a later one, and none counts once the clock has leapt after the hang-up.
`TestAStepInTheDateIsNoSleepThoughOnlyCoordinatorsAreHeard` and `TestAReportSaysHowManyOfItsSecondsMayNeverHavePassed` fail without that.
The cost is a field in a report, `timed` in a page's Hello, `clock` in its Welcome, and a Hello to each coordinator after each leap.

**In Firefox.** Firefox 153 called Chromium on loopback, with a C library that stepped its date by 5 s, back by a minute, and forward by an hour and by 50 years, 8 s apart. Its timed waits were set back by as much, or they spin or hang.
Of 909 and 944 pictures that were painted after those steps, none was late, the oldest was 176 ms old, and the longest gap was 547 ms. Sound went on, and all ledgers were confirmed. That was one run, and is not kept as a test. It found [H9](date-step-adds-lost-frames.md).

**Still open (W2f).** A page that hears nobody after its date steps still counts that as a sleep, and says that it is unsure. `TestAStepInTheDateIsNoSleepThoughNothingIsHeardAfterIt` asks for the true length, and is marked.
No fix is possible: the page sees just the same after a sleep, and a report is written within a minute of the hang-up and never changes.
