# A drain never ends while a party of a group sleeps (R9b)

**How it showed.** In the play `rolling`, seed 75695, one party of a call of four is stopped for five minutes. All three drains of that call's relay lasted their whole grace of 60 s.
The relay then stopped under the call, and two pictures froze for 202 and 209 ms, which breaks C18. A failover that is a little quicker passes that check, so earlier runs did.

**Cause.** Not traced to a line. Those who are awake open paths by the next relay within a second, but most of their media stays on the old one, which the sleeper was last heard by.

**Test.** `TestADrainMovesAGroupOneOfWhichSleeps`, in virtual time, is marked. The call stays, whichever party sleeps, for 2 s or for 30. With nobody asleep it leaves.

**Still open.** An independent review wrote the test, and tried no fix.
