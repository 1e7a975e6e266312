# A thousand DELETEs a second, for ever

## The problem

A backend that ends every call makes 1,000 removals a second at 300,000 calls. The roster kept a million, each for 31 days, so it began to refuse after a quarter of an hour.
A `DELETE` voids tokens that no coordinator has seen, and a token may join for 30 days. So an exact answer needs 2.7 billion names: 32 GB even as hashes. Either they go on disk, or tokens live less long.

## The options

Only the last two were built.

| Option | Carries | Why not |
|---|---|---|
| An index in the store, searched for each old token | Any rate | About 400 GB on each disk and in each refill, and joins would need the store again |
| Forget the oldest, and refuse all tokens from before them | Any rate | A link that was mailed yesterday stops working, because of other calls |
| A sketch of the latest ending, in 256 MB | Any rate | It refuses 1.7% of good tokens that are two hours old |
| The backend names its tokens' `exp` in each `DELETE` | Any rate | A stay may come back for a day after `exp`, so the removal must last that day too. And the store drops removals in order, so one long one holds up the rest |
| **Fold endings into 12 bytes** | 6 a second, from 0.34 | |
| **And `--token-life`** | 1,000 a second at 3 hours; 70 without the folding | It is the operator's choice, so it is off |

## What was built

Past 100,000 removals, each sweep turns the endings that are two minutes old into a 64-bit hash and a second, in sorted runs of a million. A run is dropped whole. One that a stay may still need to be told of stays whole, and so does a party's removal.
Two names have the same hash in about one of 10^12 joins, and then only a token older than that ending is refused.

Three things keep a forgotten removal from letting anybody back:

- It is kept for half an hour past the life of its tokens, which outlasts any lease.
- A stay whose token is older than that life, and which the roster does not list, has no day of grace.
- The roster remembers the date of the latest removal that it dropped early. So to make the life longer again revives no token.

`TestAThousandEndingsASecondNeverFillTheRoster` plays 26 minutes at that rate in virtual time. No real cluster was run for hours.

## What it costs

- With a short life, a sleeper whose token is older, and who has lost its place, needs a new token.
- Once its ending is forgotten, a room goes back to its first seat. A ticket from that visit can hold a seat there for up to a day, though nobody hears it.
- The date of the last early drop is only in the roster. If most disks are lost and the life is also made longer, old tokens are good again.
- If most disks are lost during a call that has outlived its room's last ending, the new roster looks for that call at the wrong seat until its parties are recalled.
