# `/healthz` and `status` said that all was well when it was not (D21)

**How it showed.** `/healthz`, which is to say that calls can be set up, gave 200 on a coordinator that refused every new call: one whose fleet key the others had retired, or one alone with an empty disk.
And `status` exited with 0, and said nothing, while reports could not be sealed.

**Found by** an independent review of the operator's tools, by reading. The empty disk was found while mending that.

**Cause.** `/healthz` looked at nothing. `status` dropped a coordinator's complaint if it was ready.

**Fix.** `/healthz` gives 503, and why, in both cases. `status` and the fleet page show the storage's error, and count it as a trouble.

**Test.** `TestACoordinatorWhoseFleetKeyHasBeenRetiredGivesOutNoTickets`, `TestACoordinatorWithAnEmptyDiskIsHealthyOnlyOnceItSetsUpCalls` and `TestACoordinatorThatCannotSealIsATrouble`.

**Cost.** A supervisor that restarts a coordinator for `/healthz` would do so in vain.

**Left as it is.** `status` forgets a relay after ten silent minutes, since that is also how one leaves the fleet. The alert `RelayDown` does not.
`reports status` prints the storage's error, and its exit code says only whether all are ready.

**Review.** An independent review asked real coordinators. `/healthz` gave 200 when fresh, alone, or restarted alone, 503 when wiped and alone, and 200 within 2 s of the others' return. The retired key and `status` were only read.

**Review.** On real processes an independent review found that `/healthz` agreed with a Hello on an intact, an empty and a refilled disk, and that `status` exited with 1 while the storage hung, and with 0 before and after. The retired key was only read.
