# A roster that is founded anew knows what it may have lost

## The problem

After [the roster](roster.md) and [its review](roster-review.md), seven wrong answers were left. Five followed a [founding](roster-group.md), and had one cause:
a new history knew that it was new, but not for what time it lacked entries. So it answered as if it had them all.

| What a user saw | Now |
|---|---|
| A call was `reconciled` without two stays that crashed (A5) | It is `partial` if a gap touches it. Every answer lists the `gaps` |
| Joins and leaves that waited to be sent were lost, silently | Those that the store or any disk has are sent. `events.lost` names the rest's time |
| `untold` was empty for minutes | Relays summon the calls that they hear. Until then the call is `partial`, and `?untold=true` has the store's stays |
| A newcomer took a talker's name, if no relay was heard within 1 s | New calls wait for each relay that may be alive, for up to the 10 s of C10 |
| A removed token that was dated ahead got in (V2b) | No 204 until its second has passed |
| A stay of `833328a` got no `party.left` | It is one of the store's stays, like any that a roster has lost |

## The design

A founding begins with a **gap**, from its last entry until now. Each coordinator hands in the events on its disk as it goes over to the new history, unapplied entries too. The store's open stays are added as joins.
A stay that is known only so is **absent**: it shows its place, files its report, or leaves as `unknown` after ten minutes.

The gap **closes** if every coordinator has handed in, most of them had the earlier history, and the store has opened by itself, which shows that most disks were sound.
So one bad disk beside a coordinator that was only away is no loss, nor is a restart beside one. Otherwise the gap is kept, in the store, for the retention.

If no disk of the roster is left, the store says where the gap begins: the leader writes a checkpoint there every ten minutes. A store with none has never had a roster, so a new cluster and an upgrade have no gap.
Checkpoints are open stays under a name that no call can have. That changed no format, and puts them in every backup and refill.

## Options

All were weighed on paper. Only the bold ones were built.

| Which calls are `partial` | |
|---|---|
| All, for the retention | True, since any name may have been used in the gap. `reconciled` would be useless for a month |
| All from before the founding | The same for the past, and it misses a room's later visit |
| **Those that the gap touches, from their first token to their last report** | `gaps` is in every answer, for a visit that lay wholly within one |

| A token that is dated ahead | |
|---|---|
| After a loss, all wait five minutes | Against C17's 15 s |
| Refuse one whose date has not come | Its holder waits, and asks again |
| Hold the `DELETE` until its second | Up to five minutes, which no client waits |
| **Hold it for up to 2 s, and otherwise answer 202** | It is in force at once either way. A backend that is 20 ms ahead waits once in fifty, for 10 ms. `833328a`'s 202 also meant "ask again" |

| A crashed party's ten minutes, across leaders | |
|---|---|
| Coordinators tell each new leader what they have heard | Lost in a rolling restart, which is when leaders change most |
| Log only those who are overdue | The first five minutes would still begin again |
| **Log who was heard, at most once a minute each** | About 25 bytes a check-in, a tenth of what joins take. Each change of leader still costs up to a minute |

## What cannot be known

**Whether an older token was removed, while the store is shut.** Let A be cut off while B and C store a removal. B loses its disk, C falls silent, and A returns.
A and B now hold and hear exactly what they would with no removal. So one bad disk beside a silent coordinator is enough, and C11 and C17 cannot both hold. The token waits, `Join` says why, and a new one joins at once.
`TestWithMostDisksGoneNewTokensJoinAndOlderOnesWaitForTheStore` is that history.

**Anything, if every disk is emptied and no backup is restored.** That is a new cluster, to the last byte. It tells of no gap, and waits 1 s for relays.

## Wrong guesses

- That `833328a`'s stubs were not recognised. They were. The leave was proposed under the request's context, and by inference the old command exits as its report is stored.
- That the last entry's date, less 10 s, is where a gap begins. A leader that was paused for a minute adds an entry as it wakes. Each entry now has the date of the last that was known to be committed.
- That one checkpoint serves the store and the backend. With the receiver down, a restore made every call since then `partial`: `TestNoDocumentedProcedureLosesWhatWasAcknowledged` found it. It has two dates, and a backup writes one first.
- The first draft counted every open stay as lost that the roster did not know. After a long shut store that would have told again of the new history's own.
- "A party that was never reached is never said to have left" was not the roster's. The endpoint ignored a Welcome that named that stay. Mending only that changed nothing: with no relay, each check-in replaced a held Hello just before its answer. A timeout now wakes those who wait.
- That an empty disk must always wait 10 s for relays. With real processes that took 7 s where 5 are promised. It now takes the word of a coordinator that knows them.

## With real processes

`HARBORLINE_LONG=1 HARBORLINE_STRICT=1 go test -v ./internal/proving/reportlab -run CallsAreSetUp` now has a relay and a call under way beside its five coordinators.
Through its ten faults the longest gap in the sound was 44 ms, in one run on three busy cores. After every roster was lost a new call waited 10.0 s, and the old one was listed by then. That wait was 1 s by design before: it is the price of the relays' census.

## Removals at the cap

Three coordinators and their load, in one process on three cores, answered 10,000 `DELETE`s with 204 in 2.7 s (one run). But a backend that ends 1,000 calls a second fills the million in 17 minutes.
Tokens may last 30 days, so keeping them all would take 2.6 billion. The cap stays, with two mends: its last tenth is kept for `DELETE`s that name a party or end a live call, and a full roster is no longer searched at each request, under the desk's lock.
A `DELETE` could say when its tokens expire. With tokens of two hours that would carry 140 a second, and it was not built.

## Not measured

A recovery at full scale. 700,000 joins that are sent again would hold up new `party.joined` for three minutes, by calculation.
