# Overload costs only the newcomers

**One queue with a bounded line for each rank decides what a coordinator does next, and tells those whom it turns away when to come back.** It is `coordinator/admission`, from `a9610a5a`.

## The problem

Load past the limit showed these at `2af154d0`.

| | Seen | Cause | Mend |
|---|---|---|---|
| A jam | 251,000 goroutines waited for one lock, with Hellos a minute old, and `/readyz` passed | The queue let work in by how busy the cores were. Those who wait for a lock keep no core busy. | One goroutine runs the parties' work in batches. A turn lasts until that has caught up. `Greet` refuses past 4,096, and `/readyz` fails after 2 s. |
| LS1 | 200 reads of one busy call took 4 GB | Each read the call, and then waited for a turn | The store stops at 1 MB, and the call is read again with a turn (`ecb348ce`). |
| LS2 | A removed party heard on for 24 s | | [Proofs](removal-proofs.md) |
| LS3 | A surge cost the majority, which stayed lost | Coordinators' new connections waited behind seconds of parties in the kernel's queue | That queue is an eighth of the places. Newcomers are refused at once, and so no longer fill the places. |
| LS4 | Joins took 44 s after every coordinator restarted | The roster is founded anew, and recalls every call at a pace that takes no account of the load | Mended for [calm calls](#with-nine-pages-in-ten), and otherwise **open.** |
| LS5 | 250 listings held up joins for 22 s | A turn only said when one began | Slots, held while a page is made and encoded, and not while it is sent |
| LS6 | A leader with syncs of 2.5 s led on for 20 s | Its pace was the median of 15 writes | Writes that have all been slow for 1.5 s count too (`9b6c56e7`). |
| LS7 | A party that hung up in a busy room left by `timeout` | A stay that is leaving is waited for only 5 s from the roll, heard or not | The reason is then `hung_up` (`8719c9e8`). |

## The design

It replaces the two queues, the third line for fresh handshakes, and the lock in front of the cell's lock.

- **Ranks are claimed, and never proved,** since proving is the work that is to be saved. So addresses take turns within a rank, and each line gets one turn in 16 whatever is above it.
- **A line that has stood for a second keeps only half a second's work.** A burst still gets a long one. Those who have waited least are dropped first.
- **A newcomer is refused before its handshake,** by a TLS alert whose number is the wait. One that has had its handshake does not queue again for its first Hello.
- **Refusals are booked.** Each is told to come back one gap after the last, at four times the rate at which the line passes. A booking promises nothing, so it does no harm that a party at first has one at each coordinator.
  An earlier trial of turns at a fixed rate probably failed for that reason. The party then comes back to one coordinator at a time.
- **A page's handshake goes before newcomers,** since only after it can the page be ranked, or told anything. If even those are refused, it asks one coordinator at a time.
- **`/readyz` passes while only newcomers wait.** All coordinators are overloaded together, so a balancer that heeded it would take them all out. `status` tells of it.

| A herd of 3,000 at a line that passes 100 a second, in virtual time (`admission/queue_test.go`) | All are in, s | Tries |
|---|---|---|
| Back in 1 to 2 s | 30.2 | 31,947 |
| Booked | under 37.5, which the test asks | under 12,000 |

A page that five coordinators all fail asked 126 times in 30 s, and now asks about 55. It cannot back off further, since it must join within 5 s of their return, and cannot tell an outage from a refusal.

## Figures

Real processes, on four cores of a machine that others were using. Three coordinators shared one core, where they can place about 85 parties a second, and the herd's shared two.
**Each is one run,** so none is a sound comparison by itself. "Earlier" figures are from the runs that found these faults, with the same scripts.
The new ones had `91c62dec`, and not `5bbce50b`. The last three rows had those and `e61565b3`, and shared their cores with another run.

| | `2af154d0` | Now | Wanted |
|---|---|---|---|
| Five times the rate for 20 s. Over 50 s from its start: parties placed, a second | 89 | 70 | |
| Those that finished, with a report stored, a second | 28 | 60, which is 71% | 80% |
| The slowest `DELETE`; and until its party knew, s | 7.3; 25 | 4.1; 3.7 | 2 |
| At 2.4 times: removed parties that heard for over 2 s | Earlier: 16 of 24 direct, up to 24 s | 0 of 16, and none after the 204 | 0 |
| A herd of 6,000, all in, s | Earlier: 36.5 and 40 | 25 | |
| After every coordinator restarts under 4,000 calls, the last waiting party's place, s | Earlier: 42 and 44 | 28 | 5 |
| 200 readers of one busy call, MB | Earlier: 4,000 in 5 to 9 s | 552 after 10 s | |
| Set-up beside 250 listings: median; most, s | Earlier: 11.6; 22 | 0.6; 0.9 | |
| The longest join while the leader's syncs take 2.5 s; 1.5 s | Earlier: 21; 13 | 4.6; 3.1 | |

The old release's run at five times had other work on its cores from about its 37th second, and lost its majority at the 60th. In the 15 s before the 35th it was already finishing only 16 to 25 a second.
The herd is `COORDINATORS=3 scripts/throng 0.1 --calls 20 --rate 1 --herd 6000 --herd-at 1s --duration 3s`. Its tenth of pages now use the port for browsers, which they did not before.

**Fewer are placed, and twice as many finish.** The old release let parties in and then kept them from leaving.

## What bounds it

1. **Refusals.** With 8,000 waiting, 1,400 handshakes were refused each second, and 350 more connections failed. No wait is longer than 20 s, and each party came back to all three. `5bbce50b` should cut that to a third. It has been tested only in virtual time.
2. **The herd fills the places.** All 3,276 were taken within 3 s, and 28,540 connections failed. A full listener refuses a party that has a place as it does a newcomer, and a join still cost 3.4 handshakes. Newcomers should be refused while some places are left.
3. **`DELETE`s took up to 4 s,** though their median was 0.26. They have the first rank, so we suspect the kernel's queue, where a dropped SYN costs 1 s and then 3. That was not measured.

## The restart

We first blamed relays that say they are cut off, and then joins that are read again from the log (`91c62dec`, taken back in `abfb03cd`). The load's relays never say that, and with the second mended the herd was still there.

A coordinator's counters showed that the roster had been founded anew, and it was ready after 9 s. About 200 handshakes a second then passed there, and the line of parties with places stayed full for as long as we watched.
A new roster recalls 64 calls of each relay each 2.5 s, and their parties ask every coordinator. We infer that this is the herd. It is sized for five machines and 80 relays, and for each core this rig has several times as much.
Those Hellos go before newcomers, so **the ranks may make this case harder:** 72 real parties that dialled later were still refused when the run ended.
Until a call has been recalled `/v1/live` lacks it, as `complete_since` says, and the checker counted 32 such answers. [A run of the old release](#the-restart-on-the-release) had none.

The same counters showed waste: beside 6,230 handshakes, 6,899 Hellos were refused.

`e61565b3` paces the recall by whether the queue is busy, and puts a fresh connection's request before other handshakes. Its one run found no majority for 60 s. But by our mistake other tests' clusters shared its core, and then a whole CI,
and the old release also found none in 60 s beside a CI. So that run says nothing, and `61d2c779` takes it back until there is one that does. **Try it first.** Then ask whether three sound disks need found a new roster at all.

## Not shown

- **LS3's own run,** with the system's queue at 4,096, was not finished. The listener now shortens that queue to the 341 with which the majority held before, and a test shows that it is short.
  Coordinators still have no port of their own, and the two void runs above suggest that a starved one can still lose its peers.
- No run had nine pages in ten, though `--browsers 0.9` can now do that. None went on until its backlog had gone.
- The batches for the lock were not measured by themselves here. An earlier trial of the same idea took a fill from 88,000 calls in 180 s to 143,000 in 115.
- No run had parties of `2af154d0` in a surge. They cannot say that they have a place, so their handshakes wait with the newcomers'.

## A second look

**Four faults were found in the admission queue and [the proofs of removals](removal-proofs.md), and mended.** Each has a test that failed first, in virtual time.

| What did not hold | Cause | Mend |
|---|---|---|
| A removed party that nobody had met yet joined the others through a stolen relay, though they had the proof. It was the unchanged SDK. | A proof has only the alias, which barred only the nameless certificate. The party then showed its named one. | The alias bars both. |
| One address with no token made `/readyz` fail. | Any refusal in the first two ranks counted towards a jam, and anyone can claim them. | An address's surplus does not count. So behind one proxy, only the lock shows a jam. |
| A party that had just got its place asked 151 times in 3 s, when told to wait 4. | Its first connection still counted as a newcomer's, so each wait was thrown away. | A refusal on an open connection goes by the Hello. |
| A newcomer that one coordinator had let in waited for up to 23 s more. | Another's refusal still set its time there. | A line is parked only until it is used again. |

Our first two tests of the removal passed, since the party never reached the others: an honest relay turned it away, and then its certificate was on no list. The test now asks that its certificate be refused.

### An upgrade from `2af154d0`

It held, in one run of real processes: three coordinators, the leader first, and then two relays, under calls of both SDKs. None of 602 stays and 7,031 reports broke a promise, and the longest join took 0.43 s.
After each step a party was removed from a direct and a relayed call of each pair of SDKs. None of those 40 heard or was heard 0.1 s after its 204. They were honest, and the coordinators calm.

### The restart, on the release

In one run of `2af154d0` under 4,000 calls, the last party that had waited got its place after 17 s. Every later one got in, within 1 s from the 15th second on, and `/v1/live` lacked no talker.
So the run above, in which 72 never got in, **may show a regression.** Repeat both builds in turn on a quiet machine before anything else, and note each time whether the roster was founded anew.

### Tests that had been changed

- `TestAHelloDoesNotWaitBehindAHerdsHandshakes` set the flag that a handshake should set. It now makes the handshake, and fails without that line.
- `TestThoseWhoHaveWaitedLongestGoFirstAndAreTurnedAwayLast` failed 163 times in 300 before `5bbce50b`, and now none. A turn came at the very instant that all the waits ended, so the fault was the test's.
- The bound on a page's tries went from 55 to 65 in `7eddccb5`, with no reason given. That test was new, and the release asked 126 times.
- The security tests' guests ignore proofs wherever the others must shut them out. The audit's do not, so it no longer shows that. The tests that moved to `cell` all kept their names.

### Only read

- **Forgery.** A proof's key derives from the party's name, its device's secret, its stay and the call, so no relay or other party can get it. A replay says the same again, and a later token is spared by its date. `as_of` fits 32 bits.
- **Hiding.** A proof takes nothing from the Notice, which draws its Hello as before. That Hello is still needed for all but the last four removals, for a stay that the roster has lost,
  and before the others stop taking a removed party's greetings and its word on relays, since `AnyPutOut` and `Heeds` go by Welcomes.
- **The queue.** Every wait ends within 2 s, a turn is given back on every way out, and no errand waits for another. We found no deadlock.
  If the cell's lock hangs with every turn taken, the urgent line stops after 15 passes, and with it other coordinators' new handshakes.
- **Addresses take turns only within a rank.** One that claims the first can take 15 turns in 16 from the rest, where it could take about half.
- **Listings** hold their slot while they wait for a bucket or a leader. A few on a dead bucket can keep out those that need none.
- A Hello's body, of up to 16 kB, is now read before its token is checked.

With the mends above, in the same script and on the same busy machine, once: the last waiting party had its place after **41 s, against the release's 17**. The median report took 8.9 s against 0.2, and 33,023 handshakes were refused against 6,062.
Everybody got in, and `/v1/live` lacked no talker. Other single runs gave 44 s for the release and 28 s for this code, so the size of the loss is not known. [One cause](#the-restart-traced) has since been found.

### The restart, traced

**A herd's handshakes push out each other's requests.** A handshake and the Hello or report that follows it wait in one line, which drops the newest. The party then closes its connection, and shakes hands again.
The release let only a few handshakes stand before a request, and `a9610a5a` lost that. In the two runs above, 22,727 requests were refused after their handshake, against the release's 60. Until that line empties, reports and newcomers have one turn in 16 each.

We tried two more ranks: the handshake of a party with a place just below its Hello, and a report's just below the report. In virtual time, 300 parties that each need one request then took 300 handshakes, and not 554 to 644.
Putting requests first within one line did less well: 527 handshakes for 500 parties, against about 1,000.

| One run each, under 4,000 calls | Founded anew | Last waiting party's place, s | Median report, s | Requests refused as busy | The load's worst lateness, s |
|---|---|---|---|---|---|
| Side by side on three cores each: `2af154d0` | No | 24 | 12.9 | 469 | 4.6 |
| This code | No | Did not finish | 11.9 | 7,973 | 9.6 |
| With the two ranks | No | 28 | 13.9 | 4,944 | 6.1 |
| With those, and a larger share for the ranks below | Yes | Did not finish | 12.4 | 4,139 | 8.1 |
| On six cores: with the two ranks | No | 29 | 6.6 | 1,128 | 0.07 |

**The two ranks stop most of the waste, but showed no clear gain in time, so they were taken back (`f108750a`).** The machine was busy, and the first four loads lacked CPU, so their times say little.
This code's run beside the last founded a new roster, and is no comparison. The coordinator's long tests did not finish with the change.

A restart founded a new roster in 3 of 11 runs, apparently by chance. That adds the recall of every call to the herd, so compare only runs that agree in it. Try the two ranks again on a quiet machine. They alone will not reach 5 s.

## With nine pages in ten

**At five times the rate a removal now takes about a second, and with [calm calls](calm-calls.md) joins wait 3 to 4 s after every coordinator restarts. A cell finishes 50% of what it can during such a surge, and 64% over the surge and its backlog, where it must keep 80.**
The load's pages are now [true to a browser's](a-calls-cost.md). Three coordinators shared one core, where they can finish about 90 parties a second, and all runs but the first row's had `--features calm`.

    COORDINATORS=3 CORES="4 4 4" LOAD_CORES=5-7 scripts/throng 0.1 --calls 20 --rate 160 --length 2s --wait 1s --preview 1s --duration 20s --processes 3 --features calm

| 20 s of surge | Calls offered a second | Placed; finished, a second, in its last 15 s | The same in all, by 45 s after it | A party knew of its removal by, s |
|---|---|---|---|---|
| `975351aa`, on a machine of its own | 200 | | 1,720; 980 and 2,160; 1,320 | 1.1, 1.1 |
| As `6d64ed06`, there | 200 | 30; 10 and 45; 22 | 2,540; 1,760 and 3,480; 2,800 | 2.3, 0.7 |
| As `d4dad40a`, on a busy machine, as are the rest | 150 | 47; 34 | 4,383; 3,186 | 0.6 |
| With strangers reset, and `f70ac2ca` | 160 | 52; 45 | 4,989; 3,733 | 0.8 |
| With strangers reset, without it | 160 | 46; 37 | 4,020; 3,280 | 0.8 |

Each figure is one run, and like runs differed by a third, so **none of the last three rows is shown to be better than another.** The host was short of CPU in the first run of each of the first two rows.
A herd of 3,000 on two cores was all in after 13.3 and 17.8 s as `6d64ed06`, 19.6 and 17.2 with both changes, and 17.0 and 15.9 with strangers reset alone.

What changed:

- **A handshake ranks below its request** (`5f1236a5`, which is `f108750a` again). It was still not timed by itself.
- **A newcomer that is told when to come back asks nobody else** (`d4dad40a`). A member gives a time only if the leader says that no other has room. Scouts and token checks are refused at once, and book no turn.
- **Strangers are reset.** To hear a page out and turn it away takes a handshake and four requests, about 2.4 ms of the 14 that its stay costs there. At five times the rate that alone is two thirds of the core.
  A reset takes 70 µs. An address that has said Hello is still heard, so hang-ups and reports no longer wait among the newcomers. The price is that pages which have never been heard get in by chance, and not by how long they have waited.

### What bounds it

A page cannot tell a reset from an outage, and must join within 5 s of an outage's end. So each that waits tries about every 1.5 s, and the resets took 16% of the core after 10 s of surge, which grows with the backlog.
Chance also lets in halves of calls, whose waiting is work that finishes nothing.

We thought of holding a refused connection for 2 s, so that the page could know a refusal by its length. But Windows is known to take about that long to report a port that is closed, so it was not built.
What is left is to let a page that has waited 10 s try only every 10 s, which gives up the 5 s for those pages, or to have a balancer in front drop the SYNs.

### The restart

On the machine of its own, under 4,000 calm calls, the slowest set-up took 2.7, 3.2 and 11.8 s. In the last the host was short of CPU. With strangers reset it took 3.9 s, once, on the busy machine.
Parties without `calm` are as before: three runs of `975351aa`, with true pages, had not finished after 100 s. No run founded a new roster, so the recall is untouched and untimed. It still has each party ask every coordinator.

### The jam on real machines

[The rig's cell jammed](rig.md) at `f70ac2ca`, with idle cores. The load's pages then began a new connection for each request that found none ready, and finished those that they had given up. They now dial each coordinator once at a time, and give each try longer, as a page does.
**That is not shown to be the cause.** With 256 places, 22 addresses and the listeners full, on loopback, neither the old load nor the new jammed, and set-ups took up to 7.0 and 5.7 s with a fifth of the core idle.

One thing to try first: there the coordinators were 70 to 130 ms apart, so most pages will have asked all three after their head start of 250 ms. Each such connection then idles for 10 s, which by our count about fills 16,000 places at 268 calls a second.
A full listener frees a place only after 5 s of idleness, even one that has never carried a request, and strangers are not reset for want of places.
