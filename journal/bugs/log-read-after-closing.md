# A store could panic as it stopped (T10)

**How it showed.** Once, in the store's tests on an overloaded machine: "pebble: closed".

**Found** in development, while stressing those tests.

**Cause.** The Raft library reads the oldest entry for its metrics every 10 s, and its shutdown does not wait for that.

**Fix.** `GetLog` gives an error if the database has closed.

**Test.** `TestALogThatIsReadAfterItsDatabaseHasClosedGivesAnError` panics without the fix. A read that is under way just as the database closes is not covered. Nobody else has tried to break the fix.

**Cost.** None.
