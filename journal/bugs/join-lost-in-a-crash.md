# A join is lost when every coordinator is killed as it is granted (P11)

**How it showed.** Once in the play `doors`, seed 638201: a `party.left` came with no `party.joined`.

**Found by** the outside check, with real processes.

**Cause.** Webhooks were saved ten times a second, and the party was answered at once.

**Fix.** The answer that first grants a place, or takes a hang-up, waits until the event is on disk, for at most 250 ms. A save that is awaited begins within 10 ms.

**Test.** `TestAJoinIsOnDiskBeforeItsPartyIsTold` fails without it. Three reruns of that seed lost none, but neither had the run just before the fix: it is rare.

**Cost.** With webhooks on, set-up waits for one synced write, and a busy coordinator makes up to 100 a second where it made 10. Neither was measured by itself.

**Review.** A further review read the wait, for a save that is under way and for a disk that fails or hangs, and found nothing. It ran no attack of its own.

**Still open.** A disk that takes over 250 ms can still lose it. That is listed with K10b. The answer must wait for some disk or go without: to wait without limit means that a coordinator which is alone, and whose disk hangs, sets up no call. The leave of a party that was put out is [now told again](removed-partys-leave-lost.md).
