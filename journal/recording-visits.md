# A recorder does not guess where a visit ends

**Problem.** The next patient was in the last one's recording, after [three rounds of mends](bugs/recording-outlasts-its-visit.md). An independent test of the telehealth example let the nurse leave, and come back with the next patient 75 s later.
One file had both, and the recorder exited with 0. The same happened with default tokens, and any two senders of one name.

**Cause.** The recorder took people for one visit unless something showed otherwise: the same name, a return within 15 or 60 s, claims `since` within 5 or 120 s, a third arrival before anybody had left.
A reload and the next patient can be the same packets, so each rule had a case that broke it. The examples made it worse, by giving every token the time at which the backend had started.

## Who says that it is one visit

These were weighed on paper, and only the last was built.

| Option | |
|---|---|
| A new claim `visit` | The plainest. But it must be in the certificate, so an old coordinator would drop it during an upgrade, and backends that follow the manual would start to get split files. |
| The same token means the same visit | A nurse's link serves all day. It is the reported case. |
| The roster's own visit | It changes only when the backend ends the call. |
| **Claims `since` that are equal to the second** | Every certificate has it, and the manual already asked for one time in all of a visit's tokens. `token --since` could give only a duration, and now takes a time too. |

## Where to turn, when nobody has said

| Option | |
|---|---|
| At an arrival after a departure | If the next patient comes before the last has left, the two visits are still in one file, whole. |
| At every arrival and departure | Needs no thought, but `--out` of an ordinary call would have only the wait for the second party. |
| **At both, except for the first company, and for the last one who stays on** | An ordinary call of two is one file. Two visits that overlap share only a file of the time for which they did. |

A silence of 10 s counts as leaving, since a tablet that sleeps between patients keeps its stay. That number only ever splits.

## A turn loses nothing

The old turn dropped the newcomer's frames for up to 250 ms, stopped reading while it synced one file and made the next, and lost each picture until its next key frame.
Now one goroutine does all the I/O, and the earlier file stays open for 2 s (`reel.go`). It takes the last frames of those who left, and the pictures of those who stay until their key frames come.
Copying the frames since the last key frame into the new file would have put up to a minute of the last visit there.
In `TestATurnToAnotherFileLosesNoFrame`, with 200 ms of delay each way, every frame is in exactly one of four files.

## The examples

Their links serve any visit, so their backend cannot know either. It begins a new visit whenever somebody asks for a second token (`kit/visits.go`), and its recorder has no `since`, so that it turns and does not stop.
Asking the person, or trusting a tab's storage to tell a reload, would keep more in one file, and mix two visits whenever the answer was wrong.

## Wrong guesses

A random test of 300 comings and goings found two holes in the first rule. Somebody who waited alone and crashed passed for the first company of whoever came within 10 s.
And a reload that the backend vouched for hid the break from a later arrival that it did not vouch for.

## Cost, and what is left

- Without `since`, each reload is a new file, and a call of three is up to three files. The status is then 3, so that a script which keeps only `--out` does not pass.
- Tokens from separate runs of `token --since 10m` differ, and so split too.
- Somebody who comes while all the others are out of reach is now recorded, in another file. Before, the recorder left them out.
- Two tolerances remain, in `errand.go`. They compare a claim with the recorder's own, to decide when to stop and what to warn of, and put nobody in a file.
- Nothing shows a new patient in front of a device that stays in the call, or a backend that gives two visits one time. With equal claims, a device that sleeps and wakes stays in the file too, if the recorder has a claim: see [the check](bugs/leaks-checked.md).
- Somebody who waits alone shares a file with the first who joins them, unless their claims differ.
- `mix` takes one file, and does not join the parts of a visit.
