# Old versions in the bucket

**Problem.** The manual advises replication, which needs versions. There, to delete a file only hides it, so parties' names outlived `--retention` until an operator added a lifecycle rule. Nothing checked for one.
The manual's command replaced all of the bucket's rules, so the second cluster's took away the first's.

| Option | |
|---|---|
| Warn when there is no rule | The default would still leak. A rule that is there may not run, as on SeaweedFS with no worker. |
| Write the rule ourselves | It needs the right to replace every rule of a shared bucket, and two clusters would race. |
| Delete by version id as each file is swept | It misses the files of earlier releases, and takes away the days in which an operator chose to undo a mistake. |
| **List the versions each hour, and delete what is due** | Chosen. |

A version is due when its file is deleted, has expired by its own dates, and has been deleted for longer than any rule asks. So a file that is deleted by mistake keeps its version until it would have expired.
With no rule there is no time to undo a `--retention` that was set too short, just as in a bucket with no versions.

Whether the bucket has versions is read from the `x-amz-version-id` of any answer, so a key with no further rights still finds out, and a bucket with none needs no new right. Markers go last, or a failure half way would bring a file back.

**The claim.** An idle cluster wrote `_owner/ID` in each round, 2,870 times a day, and some services refuse an object's 10,001st version. It is now written when it has news, or after a 25th of its lease: about 290 times a day.
How far reports have expired changes every second, so that counts as news only just before a file is deleted. Its old versions are deleted with the rest.
The cost is that an idle cluster may take five minutes, and not 30 s, to notice storage that refuses only writes, and a trial cluster as long to see that the live one runs.
R2 takes one write a second to a name. A 429 is tried again after 1.1 s, which spares other services a wait between files.
