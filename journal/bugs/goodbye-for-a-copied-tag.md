# A party that copied another's tag parted two who were talking (CX3)

**Found by** an independent test of the core.

**How it showed.** A third party dialled with the first half of b's stay id, kept away from the relays, and hung up. a and b were each told that the other had left, for good, and b confirmed a ledger of 0 frames played where a had played 546.

**Cause.** A goodbye names its reader by a 32-bit tag that the reader chose, and every party can open every note. So b took the goodbye that a had left for the third as its own.

**Fix.** A note ends with the device that each goodbye is for, which a coordinator vouches for and no party can copy (`body/note.go`). The SDK of `d32179ec` stops reading there, so the two still settle with each other.
A peer is also taken to have lost its place by its whole stay id, where its note has given that.

**What would not do.** To have the desk refuse a second stay with the same tag. By reading, a party can give a peer any tag in its greetings, which no desk sees.

**Cost.** About 20 bytes in each note, and 8 for each goodbye. Both a and b need the new SDK.

**Tests.** `TestAGoodbyeForAPartyThatCopiedAnothersTagPartsNobody` fails without the fix. `TestANoteIsReadWithOrWithoutItsHolders` has the two formats.
