# The bucket is one chain (G8b)

**The problem.** A restored cluster sealed again what its backup had on disk. Two patches reused an old file when it ended in the same place, or later. Otherwise reports were in the bucket twice.
Whatever was sealed after the backup was gone from the API, though its bytes were safe. Those files were swept by position, so they outlived `--retention`: 4 and 6 did, in two runs of an independent review.

**The rule now.** No file is made where another of the cluster's begins. The store takes that one instead.

| Option | |
|---|---|
| End each new file where an old one does | It mends the doubles only while the two histories agree, and regains nothing. |
| Submit the strays' reports again, and delete the strays | They would get new dates, and it deletes files that another backup names. That was tried once before, and lost reports. |
| Renumber through the log, at any time | A refill relies on records never moving. It would need a new format of entry, and so end the rolling upgrade from 833328a. |
| **Adopt before the restored node first starts; a leader adopts only what agrees** | Chosen. |

Before its first start a restored archive has no other copy, so it may renumber. Where a file disagrees with it, its own reports are parked, and follow the last file unless a file has them.
This happens at the start and not in `reports restore`, which has no `--bucket`: the old commands work unchanged. `accept-loss` and an upgrade go the same way.

A leader that finds the next file already there compares every byte and commits its manifest. That also replaces "make the same file again" after a crash, which stopped holding as soon as a release added a column.

**What it costs.**

- A restored node waits for its bucket, and downloads each later file once.
- Disks that are all put back from snapshots cannot know it in time. Their leader finds a file that disagrees, stops sealing and says so, until an operator runs the lossless `accept-loss` steps. Before, it went on, and those reports never came back.
- The chain ends at a missing or corrupt file. Later files then expire by date, unread. So a backup older than the retention regains nothing.

**Deleted:** `startOf`, `Draft.Repeats`, `filesOf`, `Last` and the reuse of names. Whole files are read up to 96 MB and not 48, which a full one exceeds.

**A wrong guess, caught by reading.** A download that broke off counted as a lost file, which would have ended the chain in silence. Only a range of a known size can show a file to be short.

## The small ones

| Find | Cause, and mend | Test |
|---|---|---|
| One coordinator's `--bucket` named another folder: listings got 503, and `status` exited 0 | As leader it sealed where nobody else could read. The folder is now in each answer to a peer. While any differs nothing is sealed or swept, and all of them say so. Hosts may differ. | `TestNothingIsSealedWhileOneCoordinatorNamesAnotherFolder` |
| Strays outlived the retention | A file that no manifest names now goes by its last report's date. | `TestFilesThatNoManifestNamesExpireByTheirDates` |
| "Restored 0" of 100 | It counted only the unsealed. | `TestEachReleasesBackupsRestoreWhole` |
| `AWS_REGION` beat the URL | The client puts its option first, and changes the host. The URL's region is now that option. | `TestTheRegionInAURLBeatsTheMachines` |
| The unit hid the credentials file | `ProtectHome` stays. The manual says where to put the file. | None |

## On real processes

The review's `soak.py`, on SeaweedFS. Each run ends by restoring a backup from its middle over the same bucket.

| Run | Acknowledged | Result |
|---|---|---|
| `2 170 50`, which had left files past the retention | 6,079 | Held. No object was left. |
| `7 90` | 3,329 | **Broken.** Nothing was sealed, and the restored node waited for a bucket that could not be listed. No report was lost. |
| `7 90`, after the mend below, and with no other SeaweedFS on the machine | 2,749 | Held, with 25 files. |

The broken run had a second SeaweedFS beside it, and the two share sockets in `/tmp`, which probably explains the listing. But it showed a real fault of the new rule.
The storage kept the name of the first upload and failed every read of it. The old leader would have written it again. The new one had to read it first, and so never sealed.
A leader now writes over a file whose name has its own draft's digest. `TestAnUploadThatCannotBeReadBackIsWrittenAgain` fails without that.
Any other file that can be listed but never read still holds up sealing, or a restore, and the status names it.
