# Where webhooks wait when a log cannot keep them

**The problem.** Events are promised for seven days. The roster's outbox holds 15 minutes of a full fleet's, and the store keeps a report only for its retention ([the bugs](bugs/webhooks-given-up-in-silence.md)).
A rolling upgrade rules out any change to how the log is applied. The options were weighed on paper, and only the last was built.

| Option | Against it |
|---|---|
| Each coordinator writes its own copy of the outbox, and sends it | Every event comes three or five times. Replacing the disks in turn loses them. An overflow can no longer be told from a loss. |
| Hold the store's expiry for untold reports | It mends only reports, and all of them stay readable past the retention. |
| Commit a restore's files to the outbox | The entry for that also makes a party absent, and a backup may hold more than the outbox can. |
| The leader writes a file to a majority, and then moves its cursor | A second kind of replicated data |

**The choice.** Files need no consensus. Each has a random name, and any copy has at least the events that are still owed. So a coordinator copies what it lacks, and deletes what another says is finished.
To forget that a file was finished only sends it again, so that is kept in memory. The name holds the dates of its events, so a file with no sound copy can still be told of.

Since the cursor moves only after a majority has the file, a position that is owed and gone is a true loss. The format of a file is unchanged, and so is the backup's.
