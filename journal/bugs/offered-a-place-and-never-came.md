# A party that was offered a place and never came (K10c, A5d)

**How it showed.** Once among the 187 stays of the play `doors`, seed 87115, at cffc4bb. Every coordinator was killed 0.25 s after a party dialled. It was not accepted, slept for 19 s, and woke to find its name taken.
The backend was sent a `party.left` for its stay, and never a `party.joined` (S8). And its call was never `reconciled`, though every party lived and every account was agreed (B4). No count was wrong.

**Found by** the outside check, with real processes.

**Cause.** By the record, a coordinator still listed the stay after its restart, so its place had reached the disk. Its join, which is saved apart, presumably had not. A recalled place told no join, but told a leave when it was taken (K10c).
And an offer counted as a stay. The other parties' reports named it, and two offers in the store kept a call open, though a party that was never accepted files no report (A5d).

**Fix.** K10c: a coordinator that starts tells again of the joins and leaves among the last 10 s of its file of places, under the same ids and with their own dates.

A5d: reports name only stays that have shown a place. So one offer that never arrived holds up nothing, even if its party crashes. Two may have arrived, and their parties have talked and crashed, so the store still waits for those.
But a party that ends with no place now withdraws: it says `left`, and shows none. The Go SDK, and so the phones and the gateway, do so when refused or closed, and a page also when its tab is.
The store keeps that beside the offer, so their order does not matter. The desk also frees the slot at once, and tells of the leave.

**Test.** `TestALeaveHasItsJoinThoughAKillKeptOnlyThePlace` has lost its mark, unchanged. New: `TestACallReconcilesWithoutAPartyThatWasOnlyOfferedAPlace`, `TestOffersThatAreWithdrawnLeaveACallReconciled`, `TestAPartyThatIsTurnedAwayWithdraws`,
and in Chromium "a call reconciles though two pages were offered places, and gave up before they heard". The Go tests each fail with their part of the fix taken out. The play was not rerun with that seed, whose kill falls differently each time.

**Cost.** Up to 10 s of webhooks come twice after a restart. `Close` takes up to 750 ms for a party that was never accepted. Each such party leaves a record of about 100 bytes in the store for the retention, at most 65 for a token.
A note has `offered`, and the file of places a line more for each stay. None of that was measured.

**What failed.** An empty report from every party that is turned away was thought through, and not built. No party can know that no coordinator made it an offer, so all would file one. A second device that is refused as `in_use`
would then have its name's first report, and the backend a `report.stored` for every refusal. It would also leave a live token in the outbox, and do nothing for a party that crashes.

**Review.** An independent review found that a withdrawal was recorded before a retired key was refused. Whoever had that key could withdraw any offer whose stay it knew, and write to the store without limit, since it can make any number of tokens.
`TestARetiredKeyWithdrawsNothing` failed before. So a party whose key is retired as it is offered a place counts as one that crashed.
By reading, a withdrawal reaches only its own token's stays, ends none without its device's secret, and never undoes a place that was shown. A retold join has its first id. After a long rest the same last 10 s are retold at every restart.
`TestOffersThatAreWithdrawnLeaveACallReconciled` failed once: it spoke to a coordinator that did not listen yet, as 15 of 40 withdrawals then did. It now waits for that, and is otherwise the same.
A further review found that test as strict. By reading, it found no way for a retired key to withdraw, since that must show a place, and none for a shown place to go unrecorded that was recorded before.

**What remains.** Two parties of one call that were each offered a place, and then crashed or could reach no coordinator as they gave up, leave it unreconciled. That is the right answer:
the coordinators have heard just what they would have if the offers had arrived, and the two had talked and crashed.
