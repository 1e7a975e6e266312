# A misspelt setting was ignored

DI15. Found by an independent test of bad disks and buckets.

**How it showed.** With `HARBORLINE_RETENSION=2160h` a coordinator started in silence, and would have deleted reports 60 days early.

**The cause.** Only the known names were looked up.

**The fix.** A coordinator exits with 2 at a name of ours that is no command's flag, and logs its retention.
Other commands do not, since they share a shell with whatever else a user has exported. The names that Kubernetes makes for a service are let through. An independent test of the operator's tools found that `HARBORLINE_BUCKET_NAME` passed for a Docker link's name, so such a one must now hold a path.

**What it cost.** A coordinator with a stray name in its environment no longer starts.

**Test.** `TestANodeRefusesAMisspeltNameInItsEnvironment`.
