# A badge outlived the memory of its removal (D8)

**How it showed.** A removal is kept for 31 days. With a token for a year, the badge was good for 334 days more, and peers and relays ask nobody.

**Found by** the independent review of `a965b38`.

**Cause.** Badges and tickets lasted until the token's `exp`.

**Fix.** A badge expires 30 days after `iat` at the latest, and its ticket a day later, unless a coordinator renews it. After 31 days it meets nobody new, whatever their `since`.

**Test.** `TestNoBadgeOutlivesTheMemoryOfItsRemoval`, which checks the dates and fails without the fix. `TestATokenThatLastsForEverBringsATicketThatDoes` demanded the bug. It now demands 31 days, and has a new name.

**Cost.** A party that joins a call over 31 days after another's token was made does not meet that one.

**Review.** The first fix cut only the badge's expiry. A standing room's `since` got round that, and the ticket still lasted the year. The test now checks both.
