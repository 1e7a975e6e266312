# A coordinator that missed a rotation took the new key from every relay (N2)

**How it showed.** For one minute in three a relay had only that node's old keys, and a call set up by the others played nothing.

**Found by** the independent review of `a965b38`.

**Cause.** A relay took any renewal's keys.

**Fix.** A renewal names its generations, and a relay refuses older ones until its identity is half spent. A coordinator that hears that another has retired its key sets up no calls, and says why.

**Test.** `TestACoordinatorThatMissedARotationTakesNoKeyFromTheRelays` and `TestACoordinatorWhoseFleetKeyHasBeenRetiredGivesOutNoTickets`. Each fails without its part of the fix.

**Cost.** Going back to older keys takes relays half a day. Retiring a key at one coordinator before it is promoted at the others stops those from setting up calls until they have the new `keys.json`.

**Review.** The first fix saved the relays' keys. But a coordinator that had also missed `retire` went on making tickets that no relay takes, and a party keeps the first that it is given. That is the second part of the fix.
A second review took a relay through 300 rotations, past the wrap of the generations' ids, and read its identity back from disk after each step. It took every new set of keys, and refused the set from before each `stage` and `retire`, whatever its date from 11 hours behind to 23 ahead.
