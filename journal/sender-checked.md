# Trying to break ceilings, `doctor` and the rig's judge

A check of `16d812c5` by somebody who wrote none of [the ceilings](ceilings-in-the-plan.md), [the raw system calls](party-cpu.md), [the check before a call](check-before-a-call.md) or [the rig](rig.md).
Most of it was reading. Each figure is of one run, and each mend has a test that was seen to fail without it.

## Mended

| What | Before | Mended |
|---|---|---|
| **A relay with `--squeezed` goes back to `2af154d0` under a call,** with real processes. The party kept the offer of the mark, and that release drops a marked packet. | 425 and 486 sounds of 1,200 lost, and no recovery in 18 s | 1 and 1 |
| **Messages were not rationed under a ceiling.** 6fa6171d's early return forgot it, and no test had it. Simulated, at 300 kbit/s. | 127 kbit/s of picture, and 187 frames of 240. The sound was whole. | 174, and all |
| **`doctor` took a policer for a wide link.** In the test's model, at 100 and 600 kbit/s with a bucket of 3 kB. | "5000 kbit/s or more, which is enough for a sharp picture" | "Not known" |
| **The judge let a run count in which it had set every stall aside.** All generators were behind for a second, and no relay's fault hit their calls. | Not void | Void |
| The judge counted a generator that had missed a pulse as sending nothing. | A storm of 1.9 times met the goal, as did a run with no pulses | Both miss it |
| Its table left out reports that were never stored. | 0% late, with one of four stored | 75% |

`doctor` needs two bursts in a row to be dropped. A machine's networks share one budget for Gauges at the relay, so by our reading two of them lose much of the last burst on any link.

## Open

- **The lowest ceiling does not hold the floor with 10% loss:** 115 kbit/s (SQ2). At 800 it holds.
- A call has only its longest gap, so one that is set aside hides any other (RG1). The goal `calm` is met by a run whose first fault is at 0 s. Both were only read.
- A list of relays from just before one went back could bring the mark back. That was only read.

## What held

- Simulated, under ceilings of 300, 800 and 2,300: a file, one in a hurry, TCP, and an extra place. All frames played from 3 s on.
- Five real calls on a relay with `--capacity 4 --squeezed 6`, one with a party of `2af154d0`. The ceiling was 4,800, no stream lost over three frames, and all ledgers were confirmed.
- The real `doctor` on a clean link, with UDP blocked, and against a relay of `2af154d0`.
- The raw system calls carried all those, over IPv4. Reading found no change in their errors, closing or addresses.

**Not tried:** pages, IPv6, the kernel's path, a real run of the rig, and the real `doctor` on a thin link, since this kernel's `tc` has no `prio` and no `police`.

## The tests that were changed

None was in `promises`, `sweep` or `fleet`. Those not named here only follow a new name or signature, or gained cases.

| Test | Verdict |
|---|---|
| `relay`: gives way before it refuses | **Looser.** It checked the relay's books against themselves, and passed with those 30% too low. It now bounds the ceiling too. Lifting may take 20 s, for 15, which fails. |
| `relay`: a party that offers nothing | As strict: 56 calls exactly, for 49. |
| `route`: a long search | **Looser.** The old case may send 20 requests a second, for 10, and sends 16.4. Only a new case of thin media keeps 10. It needs `legs`, which is off. |
| `playout`: an eager party | **Looser.** Its late sound is 90 ms late, for 70, since the bound went from 50 to 75. Pages are eager. |
| `signalling`: a newcomer comes back | Stricter: fewer asks. |
| `signalling`: one that has got a place; one that has been let in | Each still fails when its rule is taken out. The first **no longer shows** that a newcomer finds the one coordinator with room within 2 s: it waits 20 s, and trusts the refusal. |
| `survey`: a route's trouble | The old input now expects the opposite, on purpose. Loss is found only if the media loses too. |
| `sim`: a wary start | Deleted with its switch. The window's test has the same seeds, and limits as tight or tighter. |
| `sim`: a net has a say | **A little looser.** Its control is an idle net, and not none, so it no longer shows that `learned` leaves TCP alone. |
| `teach`: a net moves down its slopes | As strict: three times the lessons, but the same tolerance on a step that is 2.4 times as long. |
| `teach`: the same net on any cores | **Narrower.** Its seed now draws only pairs. |
| `endpoint`: every way of a stay | Stricter. It allows seven listed only beside an extra place. |
| `fleet`: half a fleet is lost | Its text is the same, but **its weights are not independent:** they come from the same count as the relay's books. That count was not repeated here. |
