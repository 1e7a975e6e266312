# A relay could pose as a coordinator to a backend (W8)

**How it showed.** Every relay's certificate passed for `localhost` and `127.0.0.1`, which the documents offer as a coordinator's name.

**Found by** the independent review of `a965b38`.

**Cause.** All nodes' certificates had those names.

**Fix.** Only coordinators' have them.

**Test.** `TestARelayCannotPoseAsACoordinatorToABackend`, which fails without the fix.

**Cost.** None. Older certificates expire within a day.

**Review.** By reading: a renewal takes only a public key from the relay, its id is in a URI and not a name, and its certificate cannot sign another. Nothing was found.
A second review enrolled relays whose id, region and web host were each of the coordinators' three names. None passed for a coordinator.
