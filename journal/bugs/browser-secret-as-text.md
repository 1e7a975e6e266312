# A browser's secret that was given as text became zeros (W9)

**How it showed.** Parties whose secrets were two different sentences met.

**Found by** the independent review of `a965b38`.

**Cause.** Only the length was checked, and each letter was then read as 0.

**Fix.** `new Call` throws unless the secret is a `Uint8Array`, and copies it.

**Test.** In `api.test.mjs`, "parties with different secrets never meet", which is the first case, and "a secret counts as it was given, though its buffer is wiped before joining". The second fails with the first fix.

**Cost.** None.

**Review.** An independent review found the same bug by another way. The secret was read only on joining, so a page that wiped its buffer after `new Call` joined with zeros too. Hence the copy.
A later one looked for other arguments that are misread in silence. `vouch` took `NaN`, text, a missing error or a negative one as a promise about the time. It now throws, as a test in `api.test.mjs` shows. That and both tests of secrets were also run once in Firefox, and passed.
