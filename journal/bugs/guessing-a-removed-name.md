# A former party can test guesses at a removed one's name (K61)

**Found by** a review of removals.

**Cause.** Whoever shows a place is told of its call's removals, whatever has become of its token, since it may still be talking. Each names its party by a hash with no key.

**What we tried.** Badges and removals already carry an alias, which is a hash under the coordinators' secret. We had the desk tell that alone. Seven tests of removal then failed, as a removed party went on hearing: the SDK knows a peer that it has met only by its name.
A new SDK could use the alias, but that of `d32179ec` cannot, and a former party would only have to pose as that one.

**So it stays open** while that SDK must be told of removals. Whatever lets it check one name lets it check any. Ending the call voids the former party's token, and it is then told nothing.

**Test.** `TestAFormerPartyCannotTestAGuessAtARemovedOnesName`, marked.
