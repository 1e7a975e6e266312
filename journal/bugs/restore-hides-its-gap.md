# Restoring an older release's backup hid the loss (PR2)

**Found by** an independent test of the operator's procedures.

**How it showed.** After the restore no `events.lost` came, and a call whose parties had crashed was `reconciled`.

**Cause.** A store with no checkpoint of a roster was taken for one that had never had a roster.

**Fix.** A restore notes its backup's date in the store. With no checkpoint, the gap begins there. `TestTheRestoreOfABackupFromBeforeAnyRosterIsToldOf` shows it.

**Cost.** To upgrade by backup and restore now brings an `events.lost`, as any other restore does.
