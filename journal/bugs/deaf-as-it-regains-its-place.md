# A party went deaf as it regained its place (WF3, open)

**Found by** an independent record of clients' requests under faults, at `bfbbd146`, in 2 calls of 10.

**How it showed.** A party of four lost its network, and its place went to a guest. The guest left with a `Hangup` of 1 ms, 6.5 s before the network returned. The party played with the others at once, and was listed again about 6 s later.
Around then it heard nothing of one peer for 7 s in one call, and of all for 10.5 s in the other. Other streams played on. The guest's place was held for 12 to 13 s.

**Cause.** Not found. A script of those steps showed it in 1 call of 4 with the SDK of `035223d0`, in 0 of 21 with that of `bfbbd146`, and in 0 of 3 with a `Hangup` that had time.

No fix was tried, and there is no test, since it does not repeat steadily.
