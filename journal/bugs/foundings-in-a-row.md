# A gap closes after any chain of foundings that lost nothing

**Problem (A5f).** Two of three coordinators restart over 1.5 s before the third, and found the roster anew. If that happened again before the first [gap](../roster-gap.md) was settled,
the new history forgot which one it followed. Its gap could never close, so the backend got `events.lost` and calls were `partial`, with every disk sound.

**Now.** Call the last settled ancestor, and each later ancestor in which the founder had an entry, the *chain*. `Missing` keeps for each of them the coordinators that *vouch* for it.
A coordinator vouches for a history if its disk had it, has saved its events at every change of history since, and has handed all those in. `salvage.json` holds that path of histories.
A gap closes if all of these hold:

1. Every coordinator has handed in to the present history.
2. A majority vouch for each history of the chain.
3. The store opened by itself, in the history that it had at the last checkpoint. A restore or a change of size gives it another.
4. The store has no gap of a history after the last settled one.

## Proof

An event is *safe* in a state that has it in its outbox, or has passed it to the store and the backend. We use three facts. A committed entry is on a majority of disks, and any two majorities meet.
A disk that leaves a history saves all its events that are dated in the next one's gap, unapplied ones too; older ones are in the state that it takes over, since an unsettled gap's start never moves.
And `Handed` follows its events in one log, and counts only in the history that it names.

**No loss is missed, however many disks are emptied or salvage files lost.** Let H be in the chain, and N the next one, or the present history if H is the last.

- *An event that was committed in H.* By 2, one of the majority that had it vouches for H. That was recorded in an ancestor of the present state, or in it, after the events. A founding keeps the whole state. So the event is safe.
  A disk that was emptied and then joined H had to catch up first, so it had the event again.
- *An event that was committed in another history, founded after H and before N.* That is a branch, or an ancestor whose entries the founder lacked. Each disk that vouches for H does so in N or later, so its path spans that time without a break.
  One of them was in the event's majority. So it saved the event, and handed it in.

A path is believed only up to the history that the disk really has. So a crash between the salvage and the snapshot shortens it, and a disk with a history that its file never noted vouches for nothing before that.

**Nor if a minority of disks are old.** Each committed event is on a sound disk. That keeps it, in its state or its salvage, until it is committed again, and so is on a sound disk again. By 1, none is still waiting.

**On sound disks the gap closes,** if all are back in time. A history with an entry had a leader, so a majority had it. Each of those keeps it in its path until a `Handed` is committed, and every later founding includes that entry.
A history that only its founder had has no entry, and so is not in the chain.

**What is assumed.** As before, only 3 speaks against a majority of old disks, or old and emptied ones together. Disks that are put back to a moment since which the store has not changed look the same as disks on which nothing happened.
A gap also remains where there is no proof: one disk is emptied and another never had some history of the chain, or over 32 histories with entries go unsettled in a row.
And it remains if a cluster's very first history is founded anew between its first checkpoint and its `Settled`, which looks like the loss of every roster. The last two were [mended later](../unsure-leaves.md#gaps-where-nothing-was-lost).

## Options

`go test ./internal/coordinator -run ManyChains -v`, with `HARBORLINE_LONG=1`, plays chains on three and five disks in virtual time: foundings that are cut short, crashes between the two files, restarts and early handing in.
The roster and the salvage are real, and consensus is a model. Of 200 chains each:

| Rule | Sound disks: false gaps | Emptied disks: losses missed, of 104 |
|---|---|---|
| Forget the earlier history, as before | 186 | 0 |
| Ask only about the last history | 12 | 58 |
| Ask only about the last settled one | 0 | 0 |
| **Ask about each of the chain** | 0 | 0 |

The third is simpler, and the proof holds for it too if paths are kept whole. But it closes a gap though one disk has entries of a history that the other two deny, which shows an old disk. The fourth asks of each history what is asked after a single founding.

With `-chains 3000`, all 3,000 on sound disks closed. None closed of the 1,458 in which emptied disks lost a leave. Nor was a loss missed with lost salvage files, or a minority of old disks.

## What I nearly missed

Condition 4. A history that settles after a restore first stores its gap and a checkpoint, and then commits the event. If it is founded anew between the two, the next one finds a checkpoint of the present store, and passes 3.
The bug had hidden that. `TestAGapThatWasStoredButNeverToldOfIsToldOfByTheNextHistory` fails without it.

Snapshots, entries and `salvage.json` only gained fields, whose zero is the cautious reading. A stored gap that had already forgotten its earlier history remains.
