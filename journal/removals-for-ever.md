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

- Once its ending is forgotten, a room goes back to its first seat. A ticket from that visit can hold a seat there for up to a day, though nobody hears it.
- If most disks are lost during a call that has outlived its room's last ending, the new roster looks for that call at the wrong seat until its parties are recalled.

## With default settings

An option that is off fixes nothing (K42). The roster now notes how long the tokens that join last, for a month.

| Option | Why not |
|---|---|
| Give each new removal a short life, once there are many | The store drops them in order, so the first, long ones hold 400 GB behind them. At 7 a second, a month would fall to hours at once. |
| And blank the due ones where they lie | 2.7 billion empty records, in every refill and backup |
| Or write the long ones again at the end | Twice the writes, and a command that is applied twice loses removals |
| **Drop the oldest, once there are too many and they have outlasted every token in use** | |

Only the last was built. We had missed that once any removal is dropped early, every older token is refused, so the long ones before it are of no use. No format changes.

The leader names a second in its sweep, but only while every coordinator has said that it can apply that. The next checkpoint tells the store, whose leader raises the date of its expiry to that of a removal which must stay.
That one stops the command, so one that is applied late or twice drops nothing more.

It costs 600 MB in place of 200, for tokens of 12 hours. In a cluster past 16 million endings, a token of a kind that has not been seen for a month is refused if it is older than what was dropped. Its life is then noted, and removals are kept for it.
So one token of 30 days brings back the 429 for a backend that ends over 18 calls a second, and that backend still needs `--token-life`.
A coordinator that goes back to `d32179ec` after a drop keeps what the others dropped since its last snapshot, and may give a reused name another seat.

Three real coordinators took 1,150,000 removals of parties, dated over three days, which is past the old bound. The oldest left the roster and the store, and their tokens stayed out after every roster was deleted. Endings were played only in virtual time, at a thousandth of the scale.
