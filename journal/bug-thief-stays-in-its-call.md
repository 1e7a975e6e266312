# A thief who has joined a call stays when the stolen key is taken out (U6)

**How it showed.** In the play `keys`, two parties joined with tokens of a stolen backend key, which was then taken out of `backends.pem`. No new token of that key was let in.
The two went on hearing and being heard to the end, through two restarts of every coordinator and a failover, in both runs. At a965b38 the table of stolen keys said that taking the key out ends the theft (X3).

**Cause.** A party that is talking is ended only by a removal, and honest parties' tokens have the same key as the thief's, so ending by key would end every call under way.

**Test.** `TestAThiefInACallHearsNothingOnceItsKeyIsTakenOut`, marked as expected to fail.

**What failed.** Parties were made to drop any peer whose key is no longer listed. The test above then passed, and `TestACallOutlastsTheRotationOfTheBackendsKey` failed: an ordinary rotation put honest parties out in mid-call, which is the worse bug. That was undone.
No rule can pass both, since a theft and a rotation show the same tokens and the same change to `backends.pem`. A token's expiry does not tell them apart either: calls outlast their tokens, and the thief chooses its own.

**Still open.** The operator has to say who is a thief, by removing them. The table of stolen keys still promises that taking the key out is enough.
