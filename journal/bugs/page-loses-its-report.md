# A page lost its report, or filed a wrong one

BR1, BR3, BR4, BR5 and ME8, found by independent tests of the browser client.

| Id | How it showed | Cause | Fix |
|---|---|---|---|
| BR1 | The store confirmed "played 0" of 500 frames that had played. | A draft that was made alone was not `unfinished`. A full disk or an open dialog kept newer ones from being written. | `Endpoint.Draft` marks every draft. |
| BR3 | `saved` came in a private window, and the report went with the window. | A completed IndexedDB transaction was taken for a disk. | `saved` needs persistent storage or an acknowledgement, for the final report and for each part. |
| BR4 | `hangup()` resolved and the letter was deleted, on a service worker's "You are offline". | Any 2xx counted. | A coordinator names the report in `Harborline-Stored`, and the page demands that. A 4xx with no `reason` is no refusal either. |
| BR5 | Another tab filed a live call's draft, which ended the call. | After `Clear-Site-Data`, new tabs do not see the Web Lock. | Before it files a draft, a tab also asks by `BroadcastChannel`. The Worker answers, so a dialog does not matter. |
| ME8 | `hangup()` rejected for an old part before the final report was written. | `Promise.all` | It waits for every letter. |

A tab that was frozen, Worker and all, gave no answer, and its draft was still filed. So was a new tab's, by a tab from before the clearing: a page keeps the set of locks that it first used.
A new frame always gets the present set. The writer now takes a lock through one whenever it finds its draft missing, and a reader looks through one.

A stay's letters now have one owner, `src/filing.js`. The Go client does not have BR4: its TLS is pinned to the cluster's coordinators.

## What was rejected

- Dating drafts, for BR5: the page writes them, so a dialog makes a live one look old.
- Taking only 204, for BR4: that is a common fallback too.
- Letting a final report replace its stored draft: stored reports never change, and sealed ones cannot.

## Cost

- A call no longer reconciles if one of its tabs was closed without a hang-up, even after the others had left. Its accounts that were settled are still confirmed.
- Offline, and without persistent storage, the call page asks to be kept open.
- A page needs coordinators of its own release or later to see its report acknowledged. That was already the order of an upgrade. With older ones `hangup()` at first never settled (PA4, from a test of the fix). It now rejects with `report_refused`, saying that the report may be stored, and keeps the letter.
- A draft is resent 2 s later.
- During a call the page has one empty frame in its `head`.

## Tests

`TestADraftFromBeforeAMeetingConfirmsNoCount`, and the last six of `clients/web/test/outbox.test.mjs`, and "a frozen tab's draft is not filed" in `reports.test.mjs`.
