# A quick flood could cost a coordinator a gigabyte of garbage

**How it showed.** By printing margins. `TestAnswersThatAreNeverReadCannotExhaustACoordinator` lets a stranger add 500 MB, and it added about 400. Only about 150 MB of the heap was live.

**Cause.** A coordinator kept two seconds of its garbage, [up to 1 GB](../coordinators-at-scale.md). So its peak followed the speed of the flood, and the test passed only where that was slow enough.
Raising `garbageLooks` stands for a quicker machine. These are peaks on four cores, where the limit is about 540 MB.

| Garbage allowed | Speed | Peak, MB | Failed |
|---|---|---|---|
| Up to 1 GB | As it is | 384 to 454 | 0 of 19 |
| Up to 1 GB | Threefold | 422 to over 554 | 2 of 8 |
| Any: no collection | As it is | over 548 | 2 of 2 |
| Half the heap, by `GOGC=50` | As it is | 358 to 382 | 0 of 5 |
| **Up to 128 MB, or the heap's size up to 1 GB** | Tenfold | 392 to 435 | 0 of 12 |

**Fix.** The last. The test is unchanged. Setting `GOGC` in it would have hidden what a stranger can really do.
The flood with one expired token peaks at 286 MB with no collection at all, so it never had this luck.

**Cost.** A busy coordinator with under 1 GB live collects more often, though never more often than by Go's own rule. That was not measured again. The 1 GB had gained 0.6 points of CPU, and a heap of over 1 GB is paced as before.

**A wrong guess.** That more cores would raise the peak by themselves. `GOMAXPROCS=32` changed nothing.
