# Parties heard of no removal once the backend's key was replaced (D2a)

**How it showed.** After the key was replaced, honest parties' Hellos got 401. `DELETE` said 204, and the thief heard on.

**Found by** the independent review of `a965b38`.

**Cause.** A token was checked afresh at each Hello.

**Fix.** A valid place gets the call's removals and the list of keys, whatever has become of its token, and can say that it has left. A place is tied to its token's `iat`, and names in removals are hashed.

**Test.** `TestAThiefCanBePutOutAfterTheBackendsKeyIsReplaced`, which fails without the fix. `TestAnOldPlaceReadsNoNamesOfRemovedParties` and `TestACallOutlastsTheRotationOfTheBackendsKey` fail with only the first fix that was tried.

**Cost.** Places and Welcomes have changed. Such a party asks each coordinator once a second while it waits for someone.

**Review.** With the first fix, an old place and an unsigned token read the names of removed parties for ever, and got round the end of the call by claiming a later `iat`. A party that hung up stayed listed.
By reading, one that was waiting met 401s and backed off for up to 4.5 s. All are mended.

**Still open.** Until its call is ended, a former party can see that someone was removed, and test a guess at the name.
