# A thin call with late feedback is slow to leave a direct path that is cut (T3h)

**How it showed.** In trials of the floor. A party has 400 kbit/s and late feedback, and its direct path is cut. Behind a policer about half of 24 streams stop for over 1.5 s, and at worst for 2.7. Behind a bucket of 32 kB 9 of 24 do, for up to 3.6 s.
With prompt feedback behind that bucket none of 24 did, though an earlier trial saw two of 48, for up to 4.4 s.

**Found** in development, in the simulator.

**Cause.** There were three.

- A relay's path counts as no more alive than the direct one beside it, until it has been heard for longer. Late feedback went on arriving by the cut path for 2 s, and passed for its life.
- A relay's legs that only probes crossed were taken for 16 to 100 kbit/s. The probes had waited behind our direct media, which their estimator knows nothing of.
- Or they were taken for many Mbit/s, since the probes had passed in a bucket. A sharp picture then filled the link for seconds.

**Fix.** Feedback is no sign that a path lives, as the router already held. With late news, a direct path that is in use vouches for its access links, up to 300 kbit/s. When a thin one fails, its rate stands as proven for them.

**Test.** `TestAThinCallWithLateFeedbackSoonLeavesADirectPathThatIsCut` has lost its mark, and has a third case. On seeds from 63001, which nothing was tuned on, in the simulator:

| Of 120 streams, those that stop for over 1.5 s (the worst) | Before | After |
|---|---|---|
| 400 kbit/s behind a policer | 67 (3.3 s) | 0 |
| Behind a bucket of 32 kB | 39 (4.0 s) | 0 |
| Behind a plain queue | 25 (5.6 s) | 3 (1.8 s) |
| 2,000 kbit/s | 2 (1.9 s) | 2 (2.2 s) |

**Cost.** If it was the direct way itself that was thin, the picture grows only slowly by the relay while feedback stays late.

**What failed.** To vouch for 480 kbit/s stalled 7 of 300 streams on a steady link behind a large bucket, where 2 had. To hold the relay's legs to the direct path's rate only until their first news put the overflow off by 2 s.
To take that rate as proven at every move, and not only at a failure, stalled 9 of those 300.

**Still open.** `TestEveryCallWithLateFeedbackSoonLeavesADirectPathThatIsCut` has the two calls that were traced, each with its own mark. In one the peer already sent by the relay, so the direct path's silence meant nothing, and it counted as 0.9 alive though the peer no longer heard it.
In the other, late news of old probes made a wide uplink seem as thin as was vouched for.

**Tested.** An independent review read the fix, and cut the direct paths of 16 real calls with late feedback. Behind a plain queue no stream of 16 stopped for over 1 s at the cut. Behind a bucket of 32 kB, 3 of 16 stopped for 1.5 to 1.9 s, where 6 had for 1.5 to 1.8 s. A run on overloaded cores had longer gaps. No policer was tried.

**Mended later.** A direct path that is in doubt while a relay between the same networks is still heard now counts as 0.25 alive, since no access link can be to blame. The direct path also vouches for how little its links waver.
Of 300 streams on fresh seeds, at 400 and 2,000 kbit/s, none stops for over 1.5 s, from 7 that did for up to 3.6 s. On the seeds that were tuned on, the first part alone took 6 of 56 to 1 of 112. Both calls have lost their marks.
Behind a bucket of 32 kB about 2 streams in 100 still stop, for up to 2.3 s, which is listed with F2b.
Behind a plain queue one stream in about 200 still stops for just over 1.5 s. One such call is in the test, so that case is marked, and another test holds the share.
