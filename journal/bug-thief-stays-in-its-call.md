# A thief who has joined a call stays when the stolen key is taken out (U6)

**How it showed.** In the play `keys`, two parties joined with tokens of a stolen backend key, which was then taken out of `backends.pem`. No new token of that key was let in.
The two went on hearing and being heard to the end, through two restarts of every coordinator and a failover, in both runs. At a965b38 the table of stolen keys said that taking the key out ends the theft (X3).

**Cause.** A party that is talking is ended only by a removal, and honest parties' tokens have the same key as the thief's, so ending by key would end every call under way.

**Test.** `TestAThiefInACallHearsNothingOnceItsKeyIsTakenOut`, marked as expected to fail.

**Still open.** No fix was tried. The documents now tell the operator to remove such parties, which is a warning and not a fix.
