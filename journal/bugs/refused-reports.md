# A refused report was never sent again, and a browser lost its final one (K6, W7)

**How it showed.** Take a backend's key out too early, upgrade a client before the coordinators, or set `--retention` too low. The SDK set the report aside without its token,
so renaming the file, as the documents said to, gave "malformed token". A browser deleted it, and said "You can close this page".
A browser that was killed just after leaving could also come back with a draft in place of its final report.

**Found by** the independent review of `a965b38`.

**Cause.** Clients took a refusal by every coordinator to be for good, though most causes can pass. And `localStorage` is written lazily.

**Fix.** A refused report stays in the outbox, and each `Join`, `Resubmit` or new page offers it again. `Hangup` gives `ErrUnacknowledged`.
The SDK sets aside only what can never be stored: an invalid report, or a second one of its stay. A browser forgets only a draft whose stay has filed another.

A browser's letters are in IndexedDB, with strict durability. The page asks to be kept open until the final report is on disk, which the event `saved` tells, or is acknowledged.
That goes for a call that the backend ends, too. If the report cannot be saved, no refusal stops the page from offering it.

A letter that waits so long must not let its finder into the call, and the page's token in `localStorage` was an admitted defect. So a Welcome brings a mark, which takes the place of the token's signature.
That stub files the token's reports while its key is trusted, and does nothing else. It is what the SDK and the browser save.

**Test.** `TestAReportThatWasRefusedForAMissingKeyIsStoredOnceThatIsBack` and `TestARefusedReportIsOfferedAgain` replace the two tests that renamed the file (`TestARefusedReportIsSentAgainOnceItIsRenamed` was one), and rename nothing. Both fail if a refused report is set aside.
`reports.test.mjs` has three kinds of refusal, a refusal with no room to save, and Chromium killed as soon as the page says that it may be closed.
Its test of full storage now makes IndexedDB's `put` throw, where it filled `localStorage`; it and the other tests of the page look for letters in IndexedDB. Those of refusals also say Hello with what the outbox holds, and must be refused, as in `TestAStubFilesItsOwnTokensReportsAndDoesNothingElse`. `TestParties` still holds that an invalid report keeps no token.

**Cost.** A report that is refused for ever, as too old, is offered at every `Join` for ever: one request to each coordinator. A browser syncs its draft to disk every two seconds. A Welcome with a place is 32 bytes longer.

**Review.** The earlier fix kept the token, but still needed someone to rename a file, which nobody can do on a phone. Its browser deleted a report that was `too_old`, though a wrong `--retention` gives that too,
and the page said that it might be closed before the final report had been written.
A second review took out six parts of the fix in turn, and a test failed each time: the stub in the page and in the SDK, the token under the stub's mark, keeping a refused letter, offering an unsaved one, and the page's wait before it says "close".
By reading, a stub outlives a rotation of the fleet key, and is refused and kept, as its token would be, while its backend's key is out.

**Still open.** The page keeps the token in its tab's session storage, so that a reload can join again, and the browser's history may have the link. A party that never had a place has no mark, so its letter holds the token.
