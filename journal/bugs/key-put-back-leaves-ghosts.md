# Parties talked on, unlisted, after their key was put back (CR2)

**Found by** an independent test of the core.

**How it showed.** A key was taken out while its parties were offline, and put back as retired. The backend had their leaves, but they were never told.

**Cause.** A party was refused only if its *token* was void, and that was good again.

**Fix.** A stay that was ended by a revocation is refused, in a Hello and in a watch, and its peers are told that it is over. `TestAStayThatWentWithItsKeyIsToldSoThoughTheKeyIsPutBack` shows it.

**Cost.** None. The roster remembers an ended stay for an hour. One that is away for longer comes back, and is listed and told of.
