# Every file is accounted for

**The problem.** [One chain](bucket-is-one-chain.md) was followed once, at a restored node's first start, and whatever that missed was 404 for good. One failed request, a hole, a fork, a late start of the chain or a new lineage each ended it.
Any cluster of the lineage deleted files by its own positions and retention. The bugs are in [bugs/a-restore-gave-up-sound-files.md](bugs/a-restore-gave-up-sound-files.md).

**The rule now.** No decision about a file is final. Every node keeps comparing the folder with its manifests. A file that none names is a stray. Until the store has a stray's reports they get 503, and the leader stores them again.
Adoption before the first start stays, as the quick way, and may now be wrong at no cost but time.

| Option, for what adoption missed | |
|---|---|
| Make adoption sure: wait for every listed file | A stale listing, a start without `--bucket` and snapshots that are put back all go round it. One lost file would shut the store. |
| Detect it, answer 503, and ask for a full stop | Right, but every such case needs an operator and an outage. |
| Submit the reports as new | They would get new dates, outlive the retention, and come as webhooks with other ids. |
| A new kind of entry, which carries dates | Coordinators of `d32179ec` would apply it differently, in silence. |
| **Entries that are themselves dated back** | Chosen. `Apply` is unchanged, since every release already copes with the log's time jumping back and forward. It also makes searches distrust the order, as they must. |

None but the last was built.

A hole becomes a manifest with no file, so that later files are adopted without passing through the log. If its file comes back, it is a stray like any other.
A lost stray's index says which reports to doubt. So the index is now written after its file, and deleted before it: one that stands alone shows a loss.

**One writer.** A store that takes in strays would take in a trial's too. So the leader renews `_owner/ID`, and another history of its lineage waits two sealing periods for that to stand still.
The claim also holds its retention, which binds everybody's sweeps, and its last file's name, which shows if that is lost with its index. Earlier releases show only by their files' dates, and are taken to keep 30 days.

**What it costs.**

- Each node lists the folder every 30 s: 2 to 20 requests. The leader writes its claim as often.
- Each node downloads each stray once after each start, until it expires.
- A node that has not reached the bucket since it started answers a miss with 503.
- A restored or resized cluster begins to seal two hours later. Files outlive a retention that was shortened across a restore.
- Regained reports are in two files, and a search by `until` reads everything before them.

**What failed.** The first sweep went by the standing that a file had at the start of its round. A stray that was adopted in that same round was deleted as a spare.
`TestAClusterThatIsPutBackFromSnapshotsRegainsEverySealedReport` showed it. The manifest is now read just before each deletion.
Seeds on SeaweedFS showed two more. A stray with the same ids in the same places, but other dates, was deleted as a spare. And the leader kept a pointer to its own result, and could panic at a later failure.
