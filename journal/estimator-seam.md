# The estimator is behind an interface

**Problem.** No other estimator could be tried. `flight` embedded `leg.Queue` and used its 28 methods and its fields, seven packages named `leg`'s types,
and the 13 fields of `leg.Model` were the wire format, so a change of beliefs would have ended rolling upgrades.

**Choice** (`ac479923`). `endpoint/forecast` has what goes in and comes out, and no rules. Only `send.Controller` names `leg`. A report has its own `body.Model`.
The two structs convert today, so the compiler will stop whoever adds a belief and forgets the wire.

| | Before | After |
|---|---|---|
| What the sender may call on a leg's queue | 28 methods, and any of its exported fields | 12 methods in three roles, and a `State` of 9 fields |
| On an estimator | 7 methods, a constructor and 2 fields | 6 methods, and 3 hints |

Eighteen scenarios gave the same records, byte for byte, with 2 ms of jitter.

**The aim was about six methods, and it was missed.** Six are how a leg is told things and asked for a forecast. The others are today's rules showing through:
`Borrow` stands for five ways in which one leg's proof passes to another, `Reroute` for three kinds of move, and `Shows` for five signs that `send` branches on.
They are now values of small enumerations. A new estimator may ignore any of them, and each can be deleted with the rule that uses it.

Returning every sign in the `Forecast` would have been smaller. But most are read between forecasts, after news has changed them, so records would have changed.

## Still to do

- The brakes of `send` (`brake.go`, `flinch.go`, `dips.go`) are outside the seam. They read only a `Forecast`, so another estimator works with them, but cannot replace them.
- `flight` still has no tests of its own, and no estimator is tested on recorded samples.
- A new design is a `forecast.Maker`, and one more case in `send.Controller.Set`.
