# After a founding, `/v1/live` listed a leaver, or nobody (DI9, CR7)

**Found by** independent tests of bad disks (DI9) and of the core (CR7).

**How it showed.** A party whose leave was lost was listed again from the sixth minute to the tenth. And if the founder's clock was two hours ahead, nobody was listed for six minutes.

**Cause.** Whether a member was known only from an old disk was judged by time: by how long ago the founding was, and by comparing dates with it.

**Fix.** A member notes the history that gave or was shown its place, and a desk the history in which it last heard it. Any other is hidden until the log has a sign of its life, however long that takes.
So a coordinator that restarts no longer hides those whom the others have heard, either.

**Test.** `TestAPartyWhoseLeaveWasLostIsNeverListedAgain` and `TestPartiesAreListedThoughTheFoundersClockWasAhead`.

**Cost.** Eight bytes a member. After such a clock, `complete_since` is still in the future, which claims too little.
