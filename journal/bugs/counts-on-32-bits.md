# A phone with 32 bits could have its report refused (M7)

**How it showed.** A peer's tally with a count of 2³²−1 became −1 in the ledger, and every coordinator refuses a report with a negative count. Three constants did not compile with 32 bits.

**Found by** the independent review of `a965b38`.

**Cause.** Counts are 32 bits without a sign in a packet, and `int` in a report.

**Fix.** A ruling with a count above 2³¹−1 is ignored, so that ledger stays unconfirmed. The constants are bounded by `math.MaxInt`, and CI runs the SDK's tests with `GOARCH=386`.

**Review.** Every other number of a report was followed back to its source. A peer's introduction is bounded when it is parsed, and its count of frames by the time that has passed.
But a stream's bytes were summed in an `int` too. That needs no liar: after two hours at 2.5 Mbit/s the rate was negative, and the report was set aside as invalid. The sum now has 64 bits.

**Test.** `TestNoTallyGetsAPartysReportRefused` and `TestTheRateOfALongCallIsRight`. Each fails without its fix, with `GOARCH=386` only. `GOARCH=386 go vet ./...` passes.

**Cost.** None.
