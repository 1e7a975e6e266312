# A sleeper whose keys were forgotten never meets its peers again (Z8c)

**How it showed.** In an independent review, in virtual time. One of four slept, six others in turn took its slot and crashed, and the coordinators lost their disks. It woke, kept its place, and after 10 s neither heard nor was heard.

**Cause.** By reading: a peer keeps the keys of four runs that are not in a slot, so it had dropped the sleeper's. The sleeper still holds its peers' runs as proven, and drops their new handshakes as replays.
A sleeper that is given a new grant starts a new run, and meets them.

**Test.** `TestASleeperWhoseKeysWereForgottenMeetsItsPeersAgain` is marked.

**Still open.** No fix has been tried. One is for a party that has slept, and is greeted afresh by a peer that it no longer hears, to start a new run in the same slot.
