# Checking the promises from outside

## The problem

The project's checker reads records that the project writes, about a scripted party that the project wrote. A mistake that they
share is invisible to both. So an independent review listed [the promises](../docs/promises.md), read the code for ways to break
them, and built `audit/`, which imports nothing under `internal/`.

## Choices

| Question | Taken | Not taken |
|---|---|---|
| Who calls? | A new application on the public SDK | The scripted party. It goes on numbering its frames after a crash, which hid finding 5. |
| How to force a relay on one machine? | One namespace, whose firewall drops UDP between parties | The lab: it is under audit too. The price is that the audit's links are clean. |
| What is true time? | One machine's monotonic clock, which others follow to within 0.6 ms | Wall clocks, which the audit steps. |
| When is a frame handed over? | At the SDK's stamp, but never before `Read` was called | When `Read` has returned. That is counted too, but any process can be stopped in between. |
| Which gaps count? | Every one over 1.5 s, unless a party was itself harmed | Only those after a fault. Its time is inexact on separate machines, and an attack has none. |
| How to attack? | With a client written from `docs/protocol.md` alone | The project's `wire` package. The document proved exact: the first packet was accepted. |

## What it found

| | Finding | By | Now |
|---|---|---|---|
| 1 | The router panicked, taking the application with it, when a party stalled or slept during a failover. | The first run, in 13 s | Fixed in b9cbdc3. |
| 2 | After a party died and came back, the coordinators called the call reconciled without its first stay: 622 frames played, of 818. | Reading, then `faults` | Fixed in be36dc5. |
| 3 | A queue that was full before dialling was taken for a satellite, and frames played at 400 to 600 ms. | Reading, then `sim`: 7 of 9 variants | Narrowed in 9d69347 and since: 3 of 120 fresh variants broke it at 113dd09, 3 of 12,000 of a wider kind at 28b0475, and none of 10,000 at b1f6c43. Finding 16 is what is left. |
| 4 | A relay forgets freed seats early when calls come and go fast, so a replayed Join takes one. | Reading, then `attack` | Fixed in 086dfe6. |
| 5 | A sender that came back was read as frame 209 and then frame 3, with nothing to say why. | `faults` | `Frame.Stay`, in 9d69347. |
| 6 | Failover takes over 1.5 s in 21 of 200 random calls on bad links. | `sweep` | **Open**: 17 of the same 200 at 113dd09, 48 of 1,000 others at 28b0475, and 35 of 1,000 more at b1f6c43. See [random calls](random-calls.md). |
| 7 | Two clocks that were once a month ahead had every later report refused until that date. | Reading | Fixed in 3540bdd. |

Reading found four of the seven, and the black box would have missed two of those.

The second review also attacked the newer parts by hand, at 2dccf9f. `/v1/fleet` refused missing, join, foreign and spliced tokens.
The gateway refused malformed, operator's, spliced and expired ones, gave no file or status away, and survived 300 spoiled offers. Six bad
settings each exited with 2. Two small things were found, and have been fixed since. Tokens of another cluster could fill a gateway for 25 s: the party
that has dialled longest without an answer now makes room. And given such a token, `doctor` concluded that no coordinator answers.

### The third review

It read what had changed since the second: TLS lanes of several connections, the proof that a link is long, bare beats, the store's batches,
the collector's pace and the gateway's places. It added the `walled` run, since no audited party had ever used TLS, and two attacks on ties.

| | Finding | By | Now |
|---|---|---|---|
| 8 | One ticket took all 164 of a relay's spare TLS connections, by joining from one connection after another. The next call got none. | Reading, then `attack` | Fixed in ccf5867. |
| 9 | A satellite's proof vouched for the party's other network, which was jammed. Frames played late in 23 of 24 such calls, and in 15 at 113dd09. | Reading, then `sweep` | Fixed in 02ea6fb. |
| 10 | The same on one interface, when the router behind it left the satellite for a jammed link: 2 of 6. | Reading that fix | Fixed in e4b30c4. |
| 11 | Connections for held Hellos outlived `Hangup`, until a coordinator closed them 10 s later: 7 in one process, and then 12. | 10 virtual machines | Fixed in ee204a5. The audit now logs the goroutines that are left. |
| 12 | An older coordinator cannot read a compressed batch. | Reading | Stated in [deploy.md](../docs/upgrading.md). |

Only separate machines showed 11, though 30 lone calls that hang up repeat it on one. Findings 9 and 10 lay outside what `--jams` draws,
which is one network that never changes its kind.

From a clean clone, the README's demo and `go test ./...` pass at 28b0475 and ee204a5. At d4bfb5a one fleet test failed, and the system was mended.

### The fourth review

It read what had changed since ae7ea62: the sounding of long links, the report's fresh connections, and the seats of a sender that hears nothing.
It drew some 800 scenarios by hand that `--jams` cannot, ran those that failed on the old code too, and added two attacks on the mirror.

| | Finding | At ae7ea62, then d171e88 | Now |
|---|---|---|---|
| 13 | A sounding still vouched for a satellite when a jam had taken its place, if the coordinator had died or the parties met before the next recheck. Frames were 600 ms old. | 0, then 8 of 48 | Fixed in 65969c9 and 896ebad. |
| 14 | A fast jam that reorders passed the sounding, since its trains looked slow. | 0, then 18 of 300 | Fixed in 65969c9. |
| 15 | Failover over a satellite, with late feedback, took up to 2.2 s. | 7, then 19 of 30 | Fixed in 65969c9. None of 100 other seeds is late. |
| 16 | Distance one way and a standing queue the other pass for an even link. | 13 and 13 of 60 | **Open**: 14 of 60. |
| 17 | A replayed Sound drew trains at its owner, at 8.5 Mbit/s for a minute. | New | Narrowed in 65969c9 to 600 packets, and then 10 a second. **Open**, as is the Echo's lack of a MAC. |
| 18 | A call that heard nothing held the only seat of each standby, and another call's failover was refused. | Both, where a relay has one seat | Fixed in 25c743f and b1f6c43. |
| 19 | A party that is restarted rules again on frames that it had played, and no ledger is confirmed. The outside judge agrees. | Every call | **Open**. |
| 20 | The floor breaks when severe loss strikes both ways through a relay. `--cliffs` and the tests draw only direct calls. | 200 of 200 at ae7ea62 | **Open**: 48 of 200. Found after the last fix. |

Findings 13, 14 and 20 lay just outside what their authors' generators draw. After the mends, 744 fresh variants of the first two played nothing late.
Findings 16, 19 and 20 have scenarios in `audit/open/`. At b1f6c43 the README's demo and `go test ./...` pass from a clean clone.

Three things were looked for and not found. Sixty reports to coordinators that were mute, held them or answered late left no goroutine or file behind; they opened
up to nine connections each in 9 s. Standby seats were freed within a second of hearing again, or 31 s after the peer had died.
And, by reading, nothing new carries feedback past `feedback_delay`. Echoes are not held, but of all that they show, only the least round trip reaches the router,
which a Knock gives too. A peer's flight from a relay is followed only after 2 s.

The review made two mistakes on the virtual machines. In the first run the thin calls refused to start, since it had left too little time for their ramp.
In the first two, calls of two went direct, since a route that discards packets does not stop a bound socket. Neither run broke a promise, and the third had neither fault.

### The fifth review

The audit's links had been clean. `rough` puts each node and party in a namespace, behind a delay line of the audit's own, and adds a bucket, webhooks, messages and removals.
Its last runs, at a642b0e, had no wrong answer. These came before, and failed:

| Run | What failed | Why |
|---|---|---|
| `faults` at b5370ca | Accounted, on one pair; three gaps; and ten false alarms | A slot given twice makes the next party in it look like a later stay, so its ledger starts at the meeting. **Open.** The gaps were on a saturated machine. The checker still forbade any confirmed ledger after a crash; it now matches ledgers by meeting, and checks the new stay's frame by frame. |
| `rough` and `removals`, abandoned | Almost no report was acknowledged | The machine stopped the process that carries the packets for 75 s of 170. An earlier `rough` died on draining a relay from another machine, which is refused. |
| `rough`, abandoned | The store opened with one old disk and one empty, and so forgot 3 s of reports | The third node had been paused when the old disk was copied: the case in which [nobody can tell](../docs/promises.md#reports). It now hears 6 s more first, and the store stays shut until the disks are back. |
| `removals` | Two calls in which one party never met the others | Its parties stood on the audit's router, where each interface reaches one node. They are now behind links. |
| `rough` and `removals` at 5cc58ca | 135 gaps and late failovers; rejoining took up to 7.6 s; one removal took 2.8 s; 18 ledgers seemed wrong | The machine stopped them for up to 3 s, and a region's loss left too few seats. The ledgers were right: a party was killed inside `Hangup`, after it had settled and submitted. |
| Virtual machines at 5cc58ca | One gap of 1.7 s; one set-up of 13.6 s; 1,469 reads got 429 | The first two are unexplained. A 429 with a retry hint is now taken as the error that it is. |
| `attack` at 1bde415, twice | An unanswered Ping ended the first; the second had 19 gaps, and ended 21 s late | Probably the busy machine. No attack worked. |

Of the replaced fault tests, one was less strict: the fleet's checker added an outage of every relay to the limit of every call. That was withdrawn. The changes to the audit's own checker have not been reviewed.

### The sixth review

It added attacks on listeners, expired tokens, second devices and fifth parties, read browsers' frames, and gave each play a machine of its own. With that, `attack` harmed no call.
[The promises](../docs/promises.md) count all its runs from 4d3213d on. Earlier ones, on a saturated machine, had gaps of up to 7.6 s and one removal of 3.7 s, while their own processes stalled for up to 1.4 s.

| Finding | By | Now |
|---|---|---|
| A replayed listener's Join undid a Leave. | `attack` | Another review had just mended it, in d39eb58. |
| One expired place put a live party out of a call of four. Two did in a call of two, by vouching for each other. | Reading d39eb58 | c72eab8: wherever the loser would be put out, a peer's word decides, and then the newer token. |
| The same through a restarted coordinator, which seats the squatter first. | Trying that mend | 09e25a5, for one or two places. **Open** for three: they push both parties into the one spare slot, and then nobody hears either. Keeping a peer's word across a change of slots did not help. |
| Messages were lost when a party changed slots, which starts its channels again. | `rough`, once; then 94 of 200 simulated calls that dial together | f32debf, and none of the 200. Resending alone would double those whose acknowledgement was lost, so a new channel starts with a count. |
| A party that has only TCP gets no picture for up to 4.8 s, with or without a fault. | `rough` | **Open**, and not studied. |

The first form of c72eab8 moved a call that was under way, and an existing test caught it. Undoing each of d39eb58's three mends to the relay fails its test. Undoing 634fa52 fails none of the relay's own.

Two of the audit's own checks were wrong, and their records were read again, not made again. It ordered a party's stays by their files' names, in which 10,022 s comes before 9,995 s:
that was the late ledger at 5188f78. And `check-lab` at first matched ledgers by a field that only browsers write.
It is left stricter than the promise in `removals`, where it counts the second in which no relay lives.

The store's test of expiry was replaced in e8a4e3e. The old one was wrong: it raced a rightful expiry. The new one could end before any sweep had seen the stranger's file, and was tightened.

## Every run

The machine had 32 cores and was shared. "Stalls" are the times that one of the audit's own processes did not run for 100 ms.

| Run | At | Stalls, longest | Gaps over 1.5 s, longest | Also broken |
|---|---|---|---|---|
| `peak` | 7bd5299 | 2, 427 ms | none | 1, before the load had begun |
| `attack` | 6697562 | 19, 290 ms | 6, 7.4 s | 4 |
| `faults` | 6697562 | 31, 250 ms | none | 1, 2, 5 |
| `soak` | 6697562 | 254, 603 ms | 23, 3.4 s | |
| 10 virtual machines | 6697562 | none | none | |
| `attack`, on its own cores | 5f3dc32 | none | none | 4 |
| `peak` | d7bdb95 | 8, 191 ms | none | |
| `faults` | 095321b | 316, 595 ms | 90, 8.0 s | |
| `attack` | 095321b | 179, 1.6 s | 25, 5.5 s | 4 |
| `peak` | 095321b | 89, 606 ms | 3, 3.4 s | |
| `faults`, `peak` and `attack`, on their own cores | 7cd94a5 | none | none | 4 |
| `attack`, on its own cores | 89865a4 | none | none | |
| `faults`, `peak` and `attack`, on their own cores | 2dccf9f | none | none | |
| `faults`, `peak` and `attack`, on their own cores | 113dd09 | none | none | |
| 10 virtual machines, with the old binaries by mistake | 6697562 | none | none | Listings and accounts, by the review's mistake: see below |
| 10 virtual machines | 113dd09 | none | none | |
| `soak`, on two cores | 113dd09 | 14, 139 ms | none | **No leak**: see [below](#the-last-soak) |
| `faults`, `peak`, `attack` and a `soak` of 150 s, on shared cores | 64cce38 | 2, 121 ms | none | |
| `attack` with the ties, twice, and `walled` | f07d78b | none | none | 8, and once the review's own mistake |
| `attack` | 47987ea | none | none | |
| `faults`, `walled`, `peak` and `attack`, on their own cores | d4bfb5a, 28b0475 and ee204a5 | none | none | |
| 10 virtual machines | d4bfb5a and 28b0475 | none | none | 11, both times |
| 10 virtual machines | ee204a5 | none | none | |
| `soak`, on three cores | d4bfb5a and 28b0475 | none | none | |
| `soak` of 18 minutes, on three cores | ee204a5 | none | none | |
| `soak`, on two cores, started by us | ee204a5 | not counted | not counted | |
| `faults`, `walled`, `peak` and `attack`; and `attack` with the mirror's | d171e88 | none | none | |
| `attack`, twice, on relays that were spoiled on purpose | d171e88 | not counted | not counted | Both failed, as they should: see [below](#replaced-fault-tests-checked) |
| `faults`, `walled`, `peak` and `attack`, on their own cores | b1f6c43 | none | none | |
| 10 virtual machines, twice, set up wrongly | b1f6c43 | none | none | |
| 10 virtual machines | b1f6c43 | none | none | |
| `soak`, on three cores | b1f6c43 | none | none | |

Every run with a long gap had stalls, with a load average of 150 or more. At 095321b three separate clusters, in separate namespaces,
froze in the same seconds, and most of the soak's gaps fall in those two minutes. So the cause is the machine. But gaps were up
to 25 times as long as the longest stall, and in one of them audio played on while video arrived late, frame after frame.
A phone that is short of CPU may do the same. That was not studied.

After the soak, relays had 22 or 23 goroutines, as before it, and no seats. Coordinators had at most 96 before and 95 after,
and went from about 5.5 to 7 MB of live heap. Their resident memory went from 40 to 75 MB, with 39,699 reports stored.

### The last soak

At 113dd09 the soak **failed**, and was not repeated. The coordinators' heap goal went from 67 MB to between 138 and 157 MB, and their resident memory from
about 62 to between 155 and 174 MB. All else came back. The audit takes the goal to be twice the live heap, which `paceCollector` makes untrue
of a coordinator. One of them was at 133 MB within three minutes, so pacing probably explains most of the rise. But it then crept to 157 MB,
and the live heap was not recorded, so a slow leak is not ruled out.

The audit was left as it was, and the coordinator mended: it kept 128 MB of garbage even at rest, and now keeps two seconds' worth, up to that.
At `1da6477` the soak **passed**, in its one run: 275 calls, 1,307,180 frames, 123 faults and 36,843 reports. The coordinators' heap goal went from
between 8.7 and 10.7 MB to between 12.5 and 13.2, and their resident memory from 51 to 82 MB. In a second run of 9 minutes, one coordinator's live heap was profiled.
It grew by 0.7 MB: 0.3 MB of calls' notes, which are kept for 12 hours by design, and the rest in buffers of connections and of the store.

## The audit's own mistakes

Each was found by a run that failed. The checker's tests show that it still catches 22 kinds of spoiled record.

- It wanted 503 for every failed read. A coordinator that is 40 days ahead says 401, which is an error and so keeps the promise.
  That is now allowed, only from a coordinator whose clock has been stepped.
- It wanted a ledger unconfirmed if its party had ever died, even before the other one joined. Such ledgers are now checked in full.
- It held an account against all of a party's stays. Since finding 2 was fixed there is one for each meeting, and the rule follows
  that. The record from before the fix still fails.
- It followed the listing from the start again after the soak's warm-up, and called 218 reports out of place. Both passes match the
  final listing exactly.
- On separate machines it looked for the calls' names on the wrong one, so that run did not check the coordinators' accounts.
- The second review first sent the first one's binaries to its machines, which again read no account. It also listed the reports 8 s
  before the clerk had stopped, so up to 1,436 seemed lost. Every one of those was acknowledged after its listing's last page was asked for.
  The run on 113dd09 read all 72 accounts, and each reconciled.
- The third review's attack on ties took a Pong to show that no media was on its way, but over TLS a Pong may overtake media. So 17 of 128 tries
  looked like theft. The owner must now get that very packet, and the thief none. After finding 8 was fixed, a lane had to send media to be
  widened. So both the honest lane and the attacker's now do, and the attacker uses all four of its lanes. The fourth review checked both changes.

## Replaced fault tests, checked

| Test | Was it wrong? | Is the new one as strict? |
|---|---|---|
| `TestACallSurvivesANewAddress/relayed`, from 160 to 180 ms | Yes. Proving an address takes two round trips of 70 ms, and each end waits up to 20 ms for a packet. Over 200 seeds the gap is 160 ms in 95 and 180 ms in 105, by phase alone. | Yes. It has no slack: 179 ms fails. |
| The lab's fleet, with `--full-pace` | Yes. Its resting calls neither probed nor beat as real ones do. | Yes: same scenario, seed and limits. Only the calls about to be hit are woken, so relays are lightly loaded. |
| The simulator's store, where a wiped leader went on leading | Yes. A Raft node restarts as a follower. | Yes. The checker is unchanged. |
| `TestLeastLoadedStampedesWhereRendezvousSpreads`, three times as large | Yes. Only its control failed, with too few calls to stampede (12% refused). | Yes. With the same limits it is 0.4% against 60%. |
| Random calls, without the failover promise | No. It failed on seed 5 because the promise was broken. | **No.** It ignores every late failover. |

A second independent review checked the rest, and the audit's own corrections above. Where a test had lost strictness, it got it back.

| Test or judgement | Was the old one wrong? | Was the new one as strict? |
|---|---|---|
| The audit's five corrections, and order within a `Frame.Stay` | Yes, each. | Four were. A 401 was excused for ever once a clock had been stepped, and a confirmed account of no frames passed. Now the 401 must fall while the clock is wrong, and an account must match its receiver's ledger. |
| `TestProtectionOnTopOfTheBudgetMakesAnOverflowWorse` no longer wants a lasting overflow | Yes. The control need only be worse: over 6 seeds, 16 to 23 drops against 9 to 14. | Yes. Another test holds the limits of 1.15 and 2%. The control keeps those too. |
| A lying receiver may draw 6,500 kbit/s | There was none: the limit was set after a run. | **No**, it had slack. Now 6,040 in a second and 5,208 over five, from the sender's own constants. |
| A fleet's call is not dropped while late beats come | Yes. A relay that forwards has not dropped it. | Yes. |
| Nor if a stream never began | Yes. It counted silence from the year 1970. | **No.** Silence now counts from when the path opened. |
| Whole calls that never met skip the frame promises | Only for counts. | **No.** One pair that never met excused a call of four. Order, deadline and real now always bind, and the counts do once any video has played. |
| The least-loaded control shares one table | It makes no difference. | Yes. Without the table, 61% of hit calls are still refused. |
| The router's stand-in sender uses both paths while one is unproven | Yes. The real sender does so. With one path, a new address costs 220 ms. | Yes. |
| `TestRepairDisplacesVideo` at two different queues | Yes. It kept 57% of the video, not 60%, behind a queue that a lossy plan never holds. | **No**, the queues were picked by hand. It now compares at no queue, and where each plan settles. |
| `TestALongLinkCanPlayAndIsStillSafe`, with 12 exchanges 70 ms apart | No. The rule changed, and the test followed it twice. | **No.** Its first workload passes again, and is back beside the new one. |
| `TestReportsSurviveFaultsAtRandom` has a fixed seed | Not known: it was fixed before the first commit. | Yes, as far as was tried. Two fresh seeds pass too, with 27 faults. |
| `TestReportsAreStoredAndListedDuringAFloodOfHellos`, with the flood in its own process | Not known: the first form was never committed. | It was only read, not run. It wants all 200 reports acknowledged within 10 s each, and listed exactly by every coordinator. It did not check that the flood was heavy. It now does, and that the leader stays. But on 3 or 5 cores it also passes with the turnstile switched off (the slowest report 1.5 s, against 0.3), so it needs a larger machine to show much. |

The third review read every test that changed from 846885b to ee204a5. The checker, the sweep's control and the random generators that were there before
are unchanged. So is `TestRandomCallsBreakNoPromise`, which now fails on one of its 100 seeds, where it failed on five.

| Change | Limits, timing, workload or seed? | As strict? |
|---|---|---|
| The flood of Hellos must be heavy, and the leader must stay | None | Stricter. |
| The transport's stand-in relay echoes a tie, and serves several connections | None | Yes. |
| The relay tests' client knocks again on each try | None. It reused a cookie that the relay was right to refuse. | Yes. |
| `FuzzTLSFraming` became `FuzzStream` | None | Stricter: what is read must frame back to the same bytes. |
| `TestAGroupDoesNotOverrunATokenBucket` | Its workload, which was changed unannounced. The first still passed. | Yes, now that it runs both. |
| `share`'s tests, for a new interface | The fuzzer's inputs are 16 bits, not 32, and a layer may have the least video though its receiver has no room. | **Slightly less.** They are not fault tests. |
| `harborline load` greets as the SDK does | Workload: fewer Hellos when coordinators are busy | Yes. The old one was harsher than any real party. |
| A coordinator's restart wakes no thin call; a thin party sends no bare beat beside its own, and fewer clocks | Workload: fewer packets | Each call is judged alike, and what went was not real traffic. But the fleet's runs before and after **differ in load as well as in code**. |
| `--most-awake`, in the run of 300,000 calls | Workload. The bound was lowered after a run had failed. | **No.** A call's wait counts against it, so the scoring is as strict. But the bound damps the very storm that the fleet must survive. It held back only 41 calls, and the run of 100,000 had none. |
| New tests of the floor both ways, and with a slow encoder | They allow a gap of over 1 s in 2 and 4 calls of 20. | They replace nothing, and **do not hold the promise**. |
| The new test of random jams | It asks only for the deadline, on 105 seeds. | It replaces nothing. It passes, while 3 in 12,000 are late. |

The fourth review read every test, checker and generator that changed from ae7ea62 to 51259e9. No rule of the checker changed, nor any generator that was there before.

| Change | Limits, timing, workload or seed? | As strict? |
|---|---|---|
| The third review's two changes to its attacks on ties | Workload: media, on all four lanes | Yes, and the old form was wrong. With finding 8's fix undone, the attack fails: one ticket takes 164 connections and the next call gets none. With a relay that ignores one bit of a tie, it stops with an error. |
| `TestNothingPlaysLateBehindRandomJams` became `TestEveryPromiseHoldsBehindRandomJams` | 15 more seeds | Stricter: every promise binds. |
| The floor both ways, and with a slow encoder | No long gap, where 2 and 4 were allowed | Stricter. They are still only direct calls. |
| `TestRandomCallsPlayNothingWrongAndLoseNoCount` is deleted, and `TestRandomCallsBreakNoPromise` runs by default | None | Stricter: the same calls, and fewer excuses. |
| The tests of markers and their proof went with that code | Workload | Yes. `TestNoStandingQueuePasses` has 1,000 simulated queues in place of four formulas. A real satellite need pass at once only 9 times in 10, which risks no promise. |
| `TestAQueueAtTheStartIsNotTakenForALongLink`, renamed, is now told that the link is unproven | Workload | **Not alone.** It is together with `TestAQueueAtTheStartIsNotTakenForADeclaredLongLink`, which took over the draining queue, and the sounding's tests. |
| `TestALinkThatBecomesMuchShorterMustProveItselfAgain` became `TestAJamThatTakesASatellitesPlaceIsNeverBelieved` | 600 trips, not 5 | Stricter. |
| The fuzzer's check that a mirror does not amplify moved to `mirror` | None | Yes, for an address without its cookie. One with it now gets more, by design. |
| The simulator's reports go in small segments, and by fresh connections | Workload: this is what lets the overfilled jams pass | Yes. The real client does the same, on Linux and macOS, and three of the seeds that had failed pass in the lab. |
| A fleet's moves are also counted for each event | None | Yes. The new figure is kinder, but it is only printed, beside the old. |
| Stand-ins and arguments, for new interfaces | None | Yes. |

A later review read the tests that had lost lines since a965b38 and had no review, the new marks since 7347648, and what `docs/promises.md` and `openapi.yaml` say. Each bug's file has the check of its mark.

| Change | Limits, timing, workload or seed? | As strict? |
|---|---|---|
| `backend`'s tests ask a `DELETE` again until 204 | Timing: the first try had to succeed | **No.** Any error passed on the way. Now only 202 and 503 do, as documented. |
| The coordinator's fixture has a disk that has caught up before | Workload | Not for an empty disk, which now sets up no call alone. That is a [recorded cost](bugs/removals-lost-with-disks.md), with tests of both sides. |
| A restarted relay keeps its seats for a second, even in a flood | Workload: one more case | Yes. It also asks that a move is refused, and a failover admitted. |
| The endpoint's world: new faults, which are off unless a test asks; and every device asks for the coordinators' clocks, as pages do | One field of the Hello | Yes. Only a leap makes use of it. |
| The router's world checks in every five minutes, and shows its place | Workload, as the real party's | Yes. |
| The clock's tests declare 275 ms, as the constant did, and add a trip of 550 ms | Workload: one more case | Yes. The trip of 540 ms alone would now be disbelieved, and show nothing. |
| Reports' new ids, in the tests of redials, the gateway and the page; the page's outbox in IndexedDB | None | Yes. Each stay still has one report, under an id of its own. |
| The archive's, the stolen relay's and the coordinator's tests, for new interfaces | Two more lies by the relay | Yes. A ticket's end is still exact, at its new date. |
| The promises and the API | | Yes, but for [one assumption](bugs/relays-clocks.md), which is as it was again. |
