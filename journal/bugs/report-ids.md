# A report was stored twice, refused for good, or written under another party's id (K7, D5, W3)

**How it showed.** A party's stays were filed as `call/party`, `call/party.2` and so on. A report whose answer was lost was stored again once an earlier one had expired.
The 101st visit to a room was refused for good, and a removed token could use up those hundred ids. Party `bed` could write party `bed.2`'s id.
A browser that was killed brought back an older draft, and filed it as another stay.

**Found by** the independent review of `a965b38`.

**Cause.** A client found its id by search: on a conflict it tried the next number. So the id depended on what the store held at that moment.

**Fix.** The id is `call/party~ISSUED-STAY`. No name can hold `~`. `STAY` is the stay's own random id, as in its webhooks. `ISSUED` is its token's `iat`, and only that token may
write there: others in the call learn a stay's id, so an earlier token of the same name could otherwise take it first. The search is gone, and with it `MaxStay`,
the field `dial`, the refusal `filed` and the ban on names that end in `.2`. `GET call/party` gives the party's first report, as before, and a report with no `stay` is still stored under that id.

The hundred ids were also what bounded a token. Now one token may have 6.5 MB of reports on the disks, which is what a hundred of the largest took, and then gets 403 `no_room`.
Each coordinator counts from its own copy, so requests that are under way together can go a little over.

**Test.** `TestEveryVisitToACallHasItsReportStored` and `TestEarlierTokensCannotTakeEveryIDOfAPartysReport` were marked as expected to fail, and pass.
New: `TestATokenHasBoundedRoomThatNoOtherCanUseUp`, which fails without the limit, and `TestAReportIsReadByItsIDAndAPartysFirstByItsName`. W3's first case is the first test of `reports.test.mjs`, which passes in Chromium.

Tests that spelt out numbered ids were rewritten for the new ones: the first two above, both `TestAPartyCannotWriteUnderAnothers…`, `TestAResubmittedReportIsStoredOnceThoughAnEarlierStayHasExpired`,
`TestParties`' redial, the large reports of `bucket_test.go`, a listing in `promises/frames_test.go`, one spoiled record in `audit/verdict/excuses_test.go`, and three patterns in the page's tests.
The audit now counts a party's reports under any id. The reports of `bench reports` and of light calls now have stays, as real ones do.

**Cost.** Formats: a report's `stay` is a string and it has `issued`, in the API and in sealed files. An id is 28 bytes longer, and a report about 46.
Each submission reads a range of the index, for its token's room. That was not measured by itself.

**What failed.** The room first counted sealed reports too. That made a standing room's every report wait for the reading of its files, which is K9 again.
So with a bucket a token has its room anew in each `--seal-after`: about 200 MB in the 30 days for which it may file.

**Review.** The earlier fixes saved the number before offering it, compared a `dial` on each conflict, and refused some names. Read afresh, each mended one case and left the search, and with it the limit of a hundred. They were removed.
A second review compared each rewritten test with its old form, and found them as strict. `TestEveryVisitToACallHasItsReportStored` failed once on a busy machine, as it took a 503 during an election for a refusal.
It now tries again; a refusal still fails it, and so does any count but 101. That change at first waited out a 429 too, as a client does, which the old test did not. One further review passed it; the next found that, and any 4xx fails it again. That last form was checked by reading.
