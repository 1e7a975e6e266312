# The live list kept parties that had hung up, and denied calls that it could not know of (A6, A7)

**How it showed.** `Hangup` returned no error, but no `party.left` came and `/v1/live` kept the party: 3 of 705 hang-ups. Once coordinators kept places on disk, one that had missed a leave listed the party again
after its restart, when the others had lost their disks: 271 wrong listings in the audit's play `store`. And a coordinator that was cut off gave 404 for a live call, with an empty list that claimed to be complete.

**Found by** the independent review of `a965b38`.

**Cause.** A leave was known only to the desks that heard the last Hello, and only for as long as they remembered it. The list took whoever answered for all that there are.

**Fix.** The SDK repeats its last Hello by the report's connection, until a majority know. And a stay whose report is stored is over, which the store does not forget: a report's id now names its stay,
so the list asks every coordinator which of the listed stays have one. A coordinator that stores a report of a stay that it still lists sends `party.left`.

If the desks differ on a stay and most stores are shut, the answer is 503, as it is with no majority. While any coordinator does not answer, a party may have reached that one alone. So `complete_since` is then the present, each call is marked `partial`, and an unknown call gets 503.
For five minutes after one starts with an empty disk, `complete_since` is that start.

**Test.** `TestAPartyWhoseReportIsAcknowledgedIsNoLongerListed` and `TestACoordinatorThatIsAloneDoesNotDenyALiveCall` came with the earlier fixes.
New: `TestAPartyThatHungUpIsNotListedAgainByACoordinatorThatMissedIt`, `TestAStayWhoseReportComesLateIsToldToHaveLeft` and `TestAMajorityDoesNotDenyACallThatOnlyAnotherCoordinatorKnows`. Each fails with its part of the fix taken out.
With the same seeds, the audit's play `disks` went from 20 wrong listings to none, and `split` from 6 missing parties to none.

**Cost.** A page of the list takes one more round trip between coordinators, and one look into each one's store for each party; that was not measured. `Hangup` may take 2 s longer.
While a coordinator is down, no call is ever "not found", and the list never claims to be complete.

**What failed.** At first a store that was shut counted as having no report. Play `store` (seed 51177) then had 6 wrong listings, all within two seconds of a restart of every coordinator. With the 503 it had none.

**Review.** The earlier fixes were tried with a coordinator that missed the leave while the others lost their disks, and with a party that had reached only the minority. Both broke them, and are now the first and last of the new tests.
A second review only read the code. It found one narrow window: a store that has a report in its log, but has not yet learnt that it is committed, says that it has none. That lists a party only if every desk that answers has missed its leave too, and only until the election ends.
A third showed the like while the stores are shut.
Both are [mended](listed-while-the-store-is-shut.md), and the answer is now 503 whenever most stores are shut.
