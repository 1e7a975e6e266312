# The audit took a swap for a fifth party, and a deep queue for a leak (A13)

**How it showed.** In two runs of `doors`, "no fifth party is heard" failed on 12 and 17 frames. In two of `hangups`, a relay held one seat at rest.

**Found by** the outside check, with real processes.

**Cause.** Both were the audit's. The first check counted the names that played within 50 ms. In both cases of the second run, a sleeper had been ended as a fifth, and its last frames were still on their way.
They played, the receiver was told that it had left and that another had joined, and the other's first frame came 22 and 29 ms after that last one. Four never played at once.

The rig read the seats 8 s after the last party had ended. In the run that was traced, that party was behind a queue of 500 kB, too deep for its report to pass in 30 s. The relay freed the seat as silent 6 s after the reading, so by inference that queue was still delivering.

**Fix.** Four names within 50 ms still fail, unless one of them had ended, and had played its very last frame, before the first frame of another. The seats are read 8 s after every link's queue is empty. No limit, workload or seed has changed.

**Test.** `check_test.py` has the swap, which passes, and two more spoiled records, which fail: the one that gives way has not ended, or plays again. The record of the second run of `doors` was read again, and only that check's verdict changed.

**Cost.** None to the product. `hangups` can take a minute longer.

**What failed.** The new play of browsers, `scripts/audit-browsers pages`, failed in its first forms by faults of its own. It timed pictures by their records' arrival, which is twice a second, and counted the time in which the only relay was dead: that gave a gap of 1,562 ms.
Its control removed the guest while a Hello from the set-up was still waiting, which brought the news. And it expected no ledgers of sound from pages with no microphone.

**Review.** An independent review read the second change, and ran `hangups` again with seed 100033, and no seat was held at rest.
Another read both, and found them as strict as their promises. Four names pass only if no frame of one stay, which had stopped, comes after the first of another, and five never do. With no queue the seats are read when they were before, and a seat that has leaked is there however late they are read.
