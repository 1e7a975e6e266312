# A ledger was confirmed that the other end never filed (E6)

**How it showed.** When someone dialled about a second after another hung up, the store's account waited for ever: 53 of 600 short calls.

**Found by** the independent review of `a965b38`.

**Cause.** A party lingers after its report is written, and still met and settled with newcomers.

**Fix.** Its tally then says that it is unfiled. It writes no ledger, and the other confirms none.

**Test.** `TestAPartyThatDialsAsAnotherLeavesConfirmsNothingThatTheOtherDidNotFile` is the first case. `TestNothingIsConfirmedWithAPeerWhoseReportIsWrittenAlready` fails with only the first fix.

No last message can stop one end from confirming as the other is killed. `TestACountThatIsConfirmedAsTheOtherEndIsKilledIsRight` kills one in 100 lossy hang-ups, and holds each
confirmed count of audio against what was really captured and played. The SDK now says what `Confirmed` means: both ends' counts are final, and add up.

**Cost.** One flag in the tally.

**What failed.** Refusing the newcomer: its hang-up then took 18 s.

**Review.** The first fix still confirmed with such a peer if any of its frames had played earlier. That is mended.
