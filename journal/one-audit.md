# One audit

**Problem.** `audit/` had two rigs, two callers, two clerks, two record formats and two checkers, behind six scripts. A new promise was checked by only one of them,
so the plays under load never looked at scores, states or the history of places.

| Option | |
|---|---|
| Delete only the doubled plays | Safe, but both checkers stay. |
| Delete the older rig and all that needs it | Loses the attacks, background load, leaks, browsers and separate machines. |
| **Move those five onto the rig with a host for each process** | 9,698 lines of Go and Python become 7,189, and there are three scripts, and one for separate machines. `52c6befe` has both audits. |

| The older audit's | Now | What differs |
|---|---|---|
| `faults` | `relays`, `store`, `chaos`, `rough` | Only `rough` has background calls, and its links are bad. |
| `walled` | `tcp`, `chaos` | A party with only TLS is paused at random, and not for three set lengths. |
| `removals` | `evictions`, `history`, `chaos` | None restarts every relay too before the token returns. |
| `rough` | The same | Each party has one link, and not one for each port. The bucket is down for 12 s and not 15, and webhooks stay up. `-sham` is gone. |
| `peak`, `soak` | The same | No party joins late or dawdles. `calm` and `redials` have those. The relays of `peak` and `soak` alternate between the kernel and the portable path. |
| `attack`, `seats` | `attacks`, `seats` | Packets are copied at the router, and not on loopback. Honest calls last as long as the attacks, and not 75 s. |
| `check-lab` | `check/lab.py`, then `check.py` | |
| `scripts/audit-machine` | `audit/machine` | Coordinators' faults must be noted too. |

I read the older checker's spoiled records against `check.py`. It lacked these, and now has a check and a spoiler for each: a hand-over stamped before `Read` was called; a relay's refusal with no hint;
a message that nobody sent; an account that does not add up; an attack that worked; leaks; and the lab's records.
Four more hold only where no hang-up is hurried or cut off, which is in the plays that came from the older rig: a party that lives hangs up, `Hangup` gives no error, both ends wrote what one confirms, and an account's receiver wrote a ledger for it.
The last was looser than before, since it did not compare the first frame. [An independent review](successors.md) has since restored that, and more.

## Trials

All had two cores, often shared, where five are wanted. So they show that the plays run, and little about time.

| | |
|---|---|
| `calm`, `soak` for 70 s, the lab's `nat64` | Nothing broken. |
| `peak`, `seats` | Gaps on crowded cores, and nothing broken in a second run. |
| `audit/machine`, with every part on loopback | Nothing broken. It has not run on separate machines. |
| Browsers | The scripts ran, and both checkers found breaches. With `--relay-load` the pages played nothing. There was no sound run. |
| `attacks` | No clean run in six, of which two ended early, on a Hello that was pending or unanswered. In the last, 30 of 31 attacks were withstood. |
| `rough` | Broken both times, with 864 stalls in the better run. Places took up to 20 s after a majority was back, and 27 streams were not steady within 1.5 s of a failover. Seven leaves came with two reasons, one of which was traced to the two spoiled disks. |

**Wrong guess.** I blamed the machine for stalls in `attacks`, but in one run only the rig stalled, and only while the attacks' own twelve parties lived. They saw the router's twenty interfaces. With one supplied network the stalls went.
The attack that still failed wants a vanished party's name to be free. My port closed that party up to 20 ms late, so that it could perhaps still answer for its name. It now closes at once, as before. [That was not the whole cause](successors.md#the-rigs-own-faults).
