# A roster that was founded anew asserts only what it knows

## One leave, two reasons

[The last check](last-check.md) saw a leave come as `removed`, and again as `hung_up`. `SEED=40917 scripts/audit amnesia` showed it again.
A founder that lacks a leave still has the member. It then told of whatever ended that stay next, as fact, and the manual said "keep the first". But events come in any order, and the first may never have been sent.

| Option | Why not, or why |
|---|---|
| Hold such leaves until [the gap](roster-gap.md) is settled | On paper. That needs the store, which may be shut for hours. A gap that remains leaves the same doubt. |
| Ask the store | On paper. It keeps removals, but not whether the party had hung up first. |
| Keep the reason, and add a flag | On paper. A backend that ignores the flag is misled as before. |
| **Say `unknown`, with `unsure` and the `presumed` reason beside it** | `unknown` was already a reason. Nobody is misled, and nothing that is known is withheld. |

An event is unsure if:

- Its stay began before a gap ended, and that gap is unsettled, or remained, or another disk had entries in it.
- It is known only from the store, a report, or a place that the roster lacks. The store's date for a join is when it was copied.
- It comes from the end of a log that was never known to be committed. That disk may have been a leader's that was cut off.

The second needs no loss after the leave. A party that was removed, and filed once its call had been forgotten, was told of again as `filed` if its token was older than the roster.

**The price.** After a founding that lost nothing, the calls that were under way leave as `unknown` until the gap closes, and for good if some disk had an entry that the founder lacked.

**What I missed.** The first version doubted a closed gap only if some event was handed in. An independent review showed that a leave which has been delivered is in no outbox. A disk now says whether it had any more entries.

**Not covered.** A stay whose grant was lost before it reached the party joins again with the same id, and a later time. Both joins did happen.

In `amnesia` and `store`, with the same seed, six leaves then came twice. Each second copy said `unknown`.

## Gaps where nothing was lost

[Three cases](bugs/foundings-in-a-row.md) were left.

| Case | Now |
|---|---|
| Over 32 unsettled histories in a row | One that most have vouched for is dropped from the list. It fills only if 32 in a row end before a majority can hand in. |
| A first history is founded anew between its checkpoint and its `Settled` | A checkpoint with no gap counts as that entry. |
| One disk is emptied, and another never had some history | It cannot be known. The disk that is left looks the same whether it is whole or old. |

So every gap, in `events.lost` and in `gaps`, has a `message` that says "may have been lost", and the webhook is `unsure`. The type keeps its name.

The model of chains had no store. With the second mend and no checkpoint, it closed 36 of its 104 gaps over a loss: a roster that began from nothing passed for the first. It now asks the real rule about the checkpoint, and closes none.

## New calls beside one bad disk and a silent coordinator

They waited 39 s in `amnesia` and 8 s in `store`, in both cases until the silent one woke. There were two causes.

**A founding waited 10 s if it needed a disk that was known to be bad.** C17 gives that time only if most disks were lost. The wait dates from when a founding lost what the silent one had; that one now hands it in.
It now waits 1.5 s unless most of all the disks are bad. The price is a founding, and so unsure leaves, where the silent one would have woken within 10 s.

**Every token from before the founding counted as older.** But a disk goes back only between two processes. A removal that is proposed after the last of the founding majority has started is on one of their disks, and a 204 needs it to be proposed after its own second began.
So each says in its promise how long it has had its history, and tokens from after the shortest of those join. If their histories differ, or none has one, the founding's date counts as before.
Like the gate, this assumes that no machine's memory is rolled back.

One run of each, with seed 40917 on three cores:

| | Before | After |
|---|---|---|
| The roster opens, after a wipe | 11.3 s | 3.1 s, by the first change |
| A call whose token is of the second after the restart | 38.8 s | 3.0 s, by both |
| One whose token is of the restart's own second | 38.9 s | 38.9 s |
| Calls that wait 8 s in `store` | 2 | 1, which dialled 0.2 s before the wipe |

What is left is [the proven limit](roster-gap.md#what-cannot-be-known): tokens and removals are dated in whole seconds, so a token of that second may be void by a removal that only the silent coordinator has. The audit still reports it.
The last check's 17 s was not seen again, and its records were gone. By reading, one late answer from a peer begins the wait anew, which cost up to 10 s and now costs up to 1.5.
With most disks lost it is still 10 s, so a machine that is short of CPU can miss the 15.

**K97.** A missed question now only interrupts that wait, but the time that it takes does not count. With two disks lost and the third coordinator dead, a place came after 11.2 s.
It took 11.6 to 12.0 s with both stopped for half of the time, 250 ms at once, and 21 to 33 s with each stopped in turn for a second. `scripts/open-bugs K97` does the last. No fix was tried.

## Two finds of an upgrade under load

`833328a` stores a withdrawal for each party that it turns away. The new roster took those for open stays, and told of a join by a removed token. It now skips them.
And `status` went on saying for 3 s that an upgraded relay was not used. That trouble now ends with the relay's first good report.

## Z8d and Z8e stay open

Both need a sleeper to be given a slot, or to be refused for good, with no leader. The two tests differ only in whether a third party hangs up meanwhile, which only the log can settle.
A coordinator that decides that alone is [the old design](roster.md). [What was tried later](bugs/waits-with-no-leader.md) has a file of its own.

## Tests that failed on crowded cores

The long tests of `reportlab` first ran on three cores beside the floods of `security`. Seven failed by timeouts or rates, and only one of those logged a founding. Its tests of faults then passed one at a time.
The flood of Hellos and the full link failed beside three simulations of a fleet, and passed on three quiet cores. The old code was not run under the same crowding.

## A needless doubt in a new cluster

`TestAReportTellsOfNoStayButItsOwn` then failed once. In 168 of 256 crowded runs its receiver got "unknown, presumably filed", though no disk had been lost.
We guessed twice that `mayHaveLeft` doubted a first join, but a print showed that it never did. So we infer a second, unsure copy, probably from the store's open stays, which a new history reads (`eventOf`).
The receiver kept whichever copy came last. It now keeps a sure one, which the test still requires, and passed 96 of 96. Nobody independent has checked that change.
