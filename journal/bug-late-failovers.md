# Late failovers in calls that pile troubles together (T3)

**How it showed.** `sweep --chaos 1000` had 82 calls with a late failover, as many as before [the first attempt](bug-tests-pass-by-luck.md).

**Cause.** We traced about 80 of them, frame by frame, beside the bytes that the sender wrote by class and the true queue of each link. Of 217 late calls in 2,500, counted under the first that their first late stream has:
58 a satellite, 52 TLS, 22 competing TCP, 18 an encoder of key frames only, 16 late feedback, 36 only a group, and 15 none of these. No one cause is large.

| Cause | Fix | Test, which fails without it |
|---|---|---|
| A deaf sender copies its media to the standbys. It addressed every copy to every receiver, so in a group a thin downlink got all three layers. | A copy goes only to those whom the packet is for. | `TestADeafSendersCopiesDoNotFloodAThinReceiver` |
| A TLS lane opened its other connections only after 30 kB, so the first second at a new relay hung on one. And a standby's lane passed that mark with probes alone, was refused for having no seat, and never asked again. | Only Media counts, 2 kB is enough, and a refused connection is tried again while media flows. | `TestAStandbysLaneSpreadsOnceItHasASeat` |
| The picture came back and froze again. The senders made up what was owed and probed, into links that the move had just filled. Or they skipped frames for a queue that was only forecast, or changed a lagging encoder's layer. | For 1.8 s the picture is [*resuming*](../docs/failing-over.md#what-a-move-keeps). | `TestAPictureThatHasResumedDoesNotFreezeAgain`: all of its 12 calls are late without it |
| The simulator's own fault: its relay woke from a pause and forwarded all that had waited. The real one drops what is over 300 ms old. | The simulated driver does so too, for UDP. | `TestARelayThatWakesDoesNotFloodTheCallsThatLeftIt` |

**Test.** On seeds that nothing was tuned on. "After" also has the same days' other fixes, such as those for TCP and shapers.

| Calls with a late failover | Before | After |
|---|---|---|
| `--chaos 1000 --seed 26300001` | 87 | 69 |
| `--chaos 1000 --seed 26100001`, a little before the last form | 79 | 73, and 83 with no resuming |
| `--faults 3000 --seed 26200001` | 0 | 1 |

So resuming is the gain that shows, and it is about a sixth. The other three fixes do not show in these counts.

`sweep` now counts the calls that [no sender could have passed](../internal/proving/check/bound.go): every second that could count has a freeze in which the best path's delay, the least doubt about the clocks,
a competing TCP flow's own queue and one small frame come to over 400 ms. That is only 1 to 3 calls in 1,000. It is a bound, and allows nothing for loss, so more may be out of reach. It excuses none.

`TestRandomCallsBreakNoPromise` now has the strict rule, and no longer excuses a call that stalls without the fault too. Of its 100 calls, 14 were late in at least one of 22 draws, and about 6 are in any one.
Those are marked, unchanged, and `TestRandomCallsThatAreStillLateBreakNothingElse` holds them to every other promise, and all but one to the lenient rule as before. A change to the endpoint can still tip another seed.
`TestABusyLaneSpreadsOverSeveralConnectionsUnlessTheRelayIsOld` now sends packets of type Media, and is otherwise as it was.

**Cost.** The population has 9.11% bad seconds, from 9.04, which is within chance. Random calls have 45.3%, from 43.5. The calls of `--faults`, which last 14 s, have 15.9%, from 11.8: a group's picture is poor for about 2 s after a failover.
A false alarm can now cost a party on TLS seven handshakes.

**What failed.** Each was tried on 173 calls that had been late, two or three draws of each, and changed the count by no more than chance, or for the worse:

- while resuming: more repair, also over TLS; less repair; leaning only on acknowledged frames; no resends of frames or of old sound; a lower share of the leg; 2.5 s in place of 1.8;
- the same rules for any path in doubt; never skipping three frames at any time; resting behind a long queue of other people's;
- choosing a satellite call's standby by our own round trips. A higher first rate for a new TLS lane made a group's failover slower.

**Review.** An independent review found that the 14 marked calls had been let off the lenient rule, which 13 were held to before. They are held to it again, but for seed 33, which other changes have since tipped: 1.65 s. That is an old bug. Of 12 draws, it fails the lenient rule in 5 at a965b38, in 1 at 7d8ade5, and in 1 now. `TestTheLatestRandomCallKeepsTheLenientRule` is marked for it.
On fresh seeds, `--chaos 400 --seed 31500001` broke a promise in 28 calls, from 34, and `--faults 1500 --seed 31400001` in none, as before, with 16.1% bad seconds, from 12.0.
Groups in which one party's link, or its way to the relay, stopped for 0.3 to 1.5 s in every 3 lost at most a tenth of their bitrate to resuming, and had the same gaps to within 0.1 s.
A real lane that a real relay had refused got all its connections within 0.6 s of its seat, and left none behind. The simulated relay drops by the real one's constant. The real one also drops what waited on TLS, and the simulated one does not.
The bound changes no verdict and no exit status.

**Still open.** About 7 random calls in 100. What we saw in them:

- A satellite with under 20 ms to spare, once the clocks are doubted.
- A lossy TLS lane at the floor, where one loss on a quiet connection waits for a timeout.
- A thin uplink with constant cross traffic, whose rate is taken for the line's. A policer that is taken for 40% loss, and fed with repair.
- A handover, a rebind or a dip in the second that must be steady.

The third of these has not been worked on.

`--faults` seed 26201025 has another cause. A party with late feedback sends only sound across the failover. By the new relay, lone packets of 400 bytes come under 1 ms sooner over the floor than its uplink allows.
Each raises the rate, which raises the floor, until 1,660 kbit/s is taken for 3,200. The picture then comes back and fills the queue. It freezes in 4 of 8 draws, as it did at 7d8ade5, and is late in 2, where it was in none. At a965b38 it froze in none.
`TestSoundAloneDoesNotInflateTheRateAfterAFailover` is marked for it. No fix was tried.
