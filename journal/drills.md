# Drills of the operator's procedures

**The problem.** Each procedure had tests, and reports were lost where one followed another. The seeded test of sequences had no upgrade, return to an old release or full disk,
and ran in one process against our own stand-in for S3. The manual's lifecycle rule had never met a server.

All times here are from three cores that other work shared.

## In CI

`TestNoSequenceWithAnUpgradeLosesAReportThatHasASoundCopy` begins on the kept disks of `008c406` or `a965b38`, and may lose a disk halfway through the upgrade.
It then draws the earlier test's steps, a full disk, and going back and forward again. The earlier test's ten seeds draw what they did.
An old release cannot run inside a test, so its later disks stand for what it would have stored. With the merging of those taken out, seed 4 fails.
`-procedures=N` gives it N/2 seeds. Only the five of CI have been run.

## With real processes

`scripts/drill sequence` draws twelve steps under load, on three or five coordinators, and goes back to a real `d32179ec`. The servers were MinIO of 2025-01-20 and SeaweedFS 4.18.

| Server | Seeds that passed | Seeds that failed |
|---|---|---|
| MinIO | 1 to 4, 21, 22 | None |
| SeaweedFS | 106, and 103 once the drill did as `status` says | 101 to 105 |
| MinIO, after the mends of the gate | 31 to 38, 41 to 47 | None |
| SeaweedFS, after them | 131 to 138 | None |

The later runs resize with `reports resize`, which refused a folder only while `d32179ec` ran. Only seeds 38 and 138 had the last mends of sealing and of the founder.

No acknowledged report got 404 or was listed twice, and no removed token joined. **This is a small sample:** a sequence took 3 to 12 minutes. Each failure was a 503, and involved `d32179ec`:

- **[DR1](bugs/old-release-cannot-list-past-a-gap.md)**, seeds 101 and 105. The drill no longer goes back once it has lost a file.
- **DR2**, seeds 102 to 104. That release writes an index before its file. If it is killed between the two and an older backup is restored, `status` tells of a lost file, and the listing gets 503 until that is given up.
  A file that was really lost leaves the same bucket, so no design could tell. Today's release writes the index last. The drill now does as `status` says.
  Three in a row was too many for so short a moment. But a new SeaweedFS held a write until 17 s after its start, and all three restores began at about that time. Waiting for it to take one first object did not help.

## A million removals and 100,000 reports

`scripts/drill large` fills three coordinators of `d32179ec` through their API. After each part, each lists every report once, and refuses a sample of 102 removed tokens.

| | A new token joins | All are ready |
|---|---|---|
| Upgrade, for each coordinator | 2.4 to 3.8 s | 2.7 to 3.8 s |
| Refill of one empty disk | 3.1 s | 6.6 s |
| Restart after that | 2.9 s | 2.9 s |
| Kill and restart of all | 2.1 s | 2.2 s |
| Start after restoring the old release's backup | 10.6 s | 26.6 s |
| Restart after that | 3.5 s | 3.5 s |

**The wait of over 140 s.** An earlier run had seen that, for a restart after a refill, and we did not have its logs. Restarts after or during a refill took at most 21 s here.
One start did take 100 s, with the cores oversubscribed several times: a new roster had yet to copy the store's removals, and a coordinator is not ready until it has.
Its log grew by 2,000 entries meanwhile, so that was work and no hang. Every coordinator offers the same pages of a thousand, which probably explains why there were twice as many as needed.
That may be what the earlier run saw. No limit is stated for it, and new tokens do not wait for it, so we changed nothing.

**DR3.** By a slip, one run restored with `d32179ec`, which panicked ([ST1](bugs/seeding-a-new-roster.md)). Today's release then opened those disks.
Going back again, minutes later, made `d32179ec` panic in the same place as it applied the log. The drill now ends by going back. With 230,000 removals it failed there before [the mend](bugs/old-release-panicked-on-the-seeding.md), and passes since.

## The lifecycle rule (OU6)

An independent test of other people's software found that a versioned bucket keeps expired reports, since a deletion only adds a marker. The coordinators must not delete old versions, so the manual gives a rule.
`scripts/drill versions` reads that rule from the manual, and gives it to MinIO. A rule counts in days, so a proxy has MinIO date the coordinators' writes earlier.

A file that was deleted nine days ago left MinIO's disk, with its index and its marker. One of five days ago stayed, and so did a current object of nine. With no rule, both files stayed. The rule needed no change.

SeaweedFS takes the rule and gives it back. By its pull requests 8810 and 8823, only a separate worker applies it, so the manual now says that. We did not run that worker, or try S3 itself or a replica.
