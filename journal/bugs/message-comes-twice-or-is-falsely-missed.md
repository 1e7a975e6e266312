# A message came twice, or a party that had hung up was told that it had missed some (N21, N22)

**How it showed.** N21: a party sent a message, and fell asleep before the acknowledgement came. Sixteen other stays came and went. When it woke, its peer got the message again.
N22: a party that had just hung up got `Missed` for each message that the others sent in the next half second.

**Found by** an independent review of the latest fixes: the first by reading, the second in records.

**Cause.** N21: the count of a stay's messages was dropped with its mailbox. N22: a message is counted as missed for each stay that is not there, in case it returns, and that included one which was settling.

**Fix.** The count outlasts the mailbox, for 4,096 more stays that have sent messages. Nothing is counted for a stay that has hung up.

**Test.** `TestAMessageComesOnceThoughItsSenderWasForgotten` and `TestAPartyThatHasHungUpMissesNoMessageThatIsSentAfterwards` fail without the fix.

**Cost.** Under 100 bytes for each such stay.

**Review.** An independent review read it, and ran two calls on real processes in which 17 stays used each sleeper's name. No message came twice, and each gap was told exactly. The loss of an acknowledgement was not forced, and N22 was only read.
