# One function settles a ledger

This replaces the negotiation of [ledgers.md](ledgers.md).

## The problem

The two ends negotiated where a ledger starts and stops: by a proportion in the introduction, a question and answer in the channel, tallies that were cut once,
and postscripts to notes, with relays' and coordinators' clocks as witnesses. Each failure had become another state, and when the states ran out the account waited for ever.
Five known bugs were left (W2i, W2e, W2j, L2, L5), each with an entry that said that no fix was possible. All of those proofs assumed that a ledger must cover exactly the time that both were there, or else not be confirmed.
An independent review pointed out that nobody had asked for that, and gave a model of the alternative.

## The design

A ledger may say that it does not know. The sender states which frames were surely owed and which may have been. The receiver states its verdicts. `report.Settle` widens the first to cover the second, and counts the rest as `unheard`.
It cannot fail between honest ends, so it does not matter who calls it, or when.

- **One kind of evidence.** A *crossing* says that one clock read this no later than the other read that. Packets, echoes, notes, being listed by a coordinator and vouched time all give crossings. A reading has the sum of the clock's leaps, so a duration is a range.
- **An account belongs to a stay, not to a slot.** It is opened when a coordinator or a packet names the stay. Slots, keys and namesakes come and go without touching it, which ended L5, the resumed ledgers, and the accepting of peers by note.
- **The later of two stays always knows of the earlier.** So the store needs nothing from the roster for L2. The earlier one files what it captured since a coordinator last listed the call.

## Figures

`go test ./internal/endpoint/ledger -run Brackets -v` is the review's model on two real books, with drift, and with parties that give up. Each row is 1,000 calls of up to 20 s, so 2,000 accounts at 50 frames a second.
None was waiting or disputed, and none left out a frame that was owed.

| World | `unheard`: median, p99 |
|---|---|
| Ordinary | 0, 718 |
| No path, and notes take up to 4 s | 0, 786 |
| Sleeps and steps in the date | 0, 602 |
| All of that, with 90% loss | 177, 934 |
| The same by packets | 96, 893 |

The review's p99 for ordinary calls was 3. Ours includes stays that dial as the other leaves and never hear from it. Every ordinary call that shared over 2 s was agreed, with none unheard.

| Check | Result |
|---|---|
| 600 random calls of real endpoints that redial, give up, sleep and lose their paths (`TestWhateverHappens...`, which runs 40) | Every account settled and true, once a list was allowed to lag (below) |
| 200,000 random sets of reports with no format, against `833328a`'s `Reconcile` | The same accounts |
| The judge, on 27 scenarios | No promise broken |
| 500 calls of the population, seed 550101, against `837035af` | Bad seconds 13.2% to 13.3%: +0.10 ± 0.17 points, before the first sound was mended (below) |
| 72 calls whose link falls to 5 to 40 kbit/s behind 10 to 100 kB of queue, with 30 s to hang up | 20 leave a ledger unconfirmed, as before. Without offers (below) it was 22 |

The review expected 1,183 lines to become 550. They became about 1,690, which now includes the parts, the old format's 105 and what was spread over `presence.go`, `notes.go` and `peer.go`.
The product grew by about 400 lines. The endpoint's top package went from 4,342 lines to 3,640, and `Endpoint` from 166 methods to 146. What shrank is the number of states, not the text.

## What failed, and wrong guesses

- **Verdicts first.** The receiver's statement needs nothing from the sender, so at first it went in the first goodbye. Behind a deep queue the sender then confirmed 4,273 lost frames of which the receiver had announced 56. The count was true, but a confirmed ledger must match the receiver's own events.
  Verdicts now follow the sender's word. That adds a trip. At first only a sender that had just seen its peer said at once what it owed, but behind a queue one of the two cannot see that.
  On a downlink of 20 kbit/s, 24 hang-ups then took 6 to 27 s, and one did not settle. Now a sender *offers* all its frames, and a receiver that knows it stayed takes that: 3 to 24 s, and all settle.
- **Frames from before dialling.** A restarted party writes the ticks that it missed, and they were owed a second time. They are now owed to nobody. That replaced the rule that a rejoin's ledger starts at its place.
- **An exact start.** Two processes that start together dial a millisecond apart, and frame 0 then had no verdict. Two who dial within a second still answer for everything.
- **Starting a receiver at the introduction's count** dropped the first 300 ms of sound in every call, since a sender passes on what is still in time. No test and no score showed it: a comparison of the records, line by line, did.
  The introduction now counts only the frames that are too old to play.
- **Ruling after closing.** A goodbye that came after its account had closed announced losses under another stay's number, in one of 400 random calls.
- **A list of the call is not instant.** In 2 of 600 calls a coordinator left out a stay that another had just placed. A list now counts as a second old.
- **The model found two errors of a millisecond,** both where a frame is captured at the instant of waking, when the time awake has not moved.
- **Closing the oldest of 16 open accounts** shut out a sleeper that came back after 18 guests had crashed. There are now 256, and one that is closed for room is forgotten.
- **I expected to need a message at the start** to say where the ledger begins. The echoes in each Presence already bound it. The few frames from before the first that played are announced as lost when the ledger is settled.

## What it costs

- A page whose clock leaps before it has exchanged a word with its peer used to get an exact start, by believing a coordinator's clock. Those frames are now `unheard`. That belief was W2j.
- The doubt that counts as lost is 1.5 s at either end. For parties that had met it was 20 frames at the end.
- A stay that waits 5 s for its name loses those frames, as any slow set-up does.
- Parties that never met, or whose start is in doubt, need one more trip to settle.
- A stay that never hears a word from a listed one has its frames `unheard` in that account until a coordinator says that the other has gone, which may be at its next check-in.

## Reports in parts

A report had room for 40 stays and left out the rest (H5). Closed accounts now go to the outbox in parts, cut by size at a third of the limit, so long names cannot overflow one. The last part keeps the stay's id.
Cutting at 40 meetings was the first plan, but with the longest names and the new counts 160 ledgers take 64 kB.
A limit on the number of parts was rejected: it would lose data silently, whereas a part that finds no room under the token's 6.5 MB waits in the outbox.

## Limits, with their proofs

| | Why it cannot be known, or kept | What the product says |
|---|---|---|
| E8b, Z3 | An end confirms only with the other's count, and a sleep or a queue can outlast any bounded hang-up. | Unconfirmed. The store settles it. |
| E4c | A sleeper looks like a crash, and memory is finite, so a sender must hold up the whole group or drop. | `Undelivered` and `Missed`. |
| E4d | A party that takes messages at the least pace does all that an honest slow listener does, so a sender must wait for it or drop them. | `ErrBacklog`, until it is removed. |
| W2f | A sleep and a step in the date give a page the same readings. | `unsure_seconds`. |

E20 was no wrong answer. Two stays of one name each give a frame one verdict, as two receivers would.

## The rules in full, at `52c6befe`

A *goodbye* is a Feedback body with all that one stay has to tell another when either hangs up. `for` is the high half of the reader's stay id, which its runs share.
`sent`, `arrived` and `left` are each a time, and how far that clock had leapt by then. A leap may have been a sleep or no time at all, so every duration is a range.

1. **When the receiver was there.** Nothing arrives before it was sent. So each Presence, echo and goodbye narrows the times, by the sender's clock, at which the
   receiver dialled and hung up. A goodbye lists up to four of the quickest arrivals for that, and true time if it is vouched for. No coordinator's clock is consulted.
2. **What it was owed.** The sender turns those times into frames, once: from `first` until `end` surely, and from `may-first` until `may-end` perhaps. A doubt of up to 1.5 s
   counts as owed, and so does all that it captured if the two dialled within 1 s, or hung up within 400 ms. For a greater doubt it waits up to 5 s for a quicker round trip.
   Until then, one that has hung up *offers* all its frames, and a receiver that knows it stayed as long takes that.
3. **What it played.** The receiver widens the sure range to cover its verdicts, calls the rest of that range lost, and then sends the verdicts. Frames that only may have been owed are *unheard*.
   The sender makes the same ledger with the same function, `report.Settle`, and so does the store if a goodbye never arrives.

Each side repeats its goodbye until the other says that it is content. After 1.5 s without that, or at once if the two never met, it is also sealed into the writer's note at the coordinators.
A note that is not yet final is answered by a fresh one. Notes are read whatever their version, and once two parties have sealed one, their Hellos are held for only 2 s.

A ledger is written unconfirmed after 18 s, once the peer has been silent for that long or its Presence says that we have been (flag 128), and in any case after a minute. Time in which we did not run does not count.
A party says Hello as it hangs up, and waits up to 1.5 s for the answer, to learn of anyone who had just dialled. One that turns up after the report is written is told *unfiled*.
A stay whose place a namesake takes is owed no later frames, unless it comes back. Its ledgers are written when we hang up.

Behind a queue of 3 s, a party sends only two packets of each type a second, and behind one of 16 s one in 2 s, so that its own signs of life do not keep the goodbyes waiting.

An account has the `captured` frames from `first` on, each `played` or `lost`. They are those of the time that both stays were in the call, and at most 1.5 s more at each end.
Where nobody can tell whether the receiver was there, the frames are `unheard`: `unheard_before` of them come before `first`, and the rest after the last. So the true loss lies between `lost` and `lost + unheard`.
That takes a stay that gave no word of its hang-up, a page whose clock leapt, or a path that took seconds throughout.

**Accounts are by stay.** A party that rejoins starts new ones, under another `meeting`, and files another report. Each of its stays gives a frame one verdict, as two receivers would, so a quick redial can have a few frames in both.
Two stays that shared the call have accounts even if they never heard from each other: a report lists under `unmet` what was captured meanwhile.

**A long report comes in parts.** After about 40 stays, a party files their ledgers and streams as `ID.1`, then `ID.2`, and so on, each with its `part`. The last has the plain id and says how many `parts` came before. It is the one that `Hangup` returns.
Reports with no `format` are from earlier releases. They give the accounts that they always did, and may have `ledgers_omitted`, `unanswered` and `unplaced`.

The call is `reconciled` when every account is agreed or settled, and every stay that anyone knows of has filed its whole report. If both ends of a stream crash, no ledger is left
to miss, so each report names the `others` that it heard of from the coordinators, and those that left a mark in its device's outbox when they first met somebody.
The store also records every stay that is given a place, until its report comes or would have expired. While one that took its place is recorded the call is not `reconciled`, so neither is one that is under way, nor ever one in which a party crashed or was closed without hanging up, even if it met nobody.
A party that never hears of its place files no report, and tells the coordinators so as it gives up. If it cannot, it may have talked for all that they know, so two such parties also keep a call from being `reconciled`.

A call that would be `reconciled` is `partial` if the roster cannot vouch for all of its stays. Its reports and accounts are all there.
That passes once the roster has a majority, unless one of the answer's `gaps` falls between the call's first token and its last report. A gap is a time whose joins may have been lost.
Parties that used a call's name only within one, and crashed, may have left no trace.
