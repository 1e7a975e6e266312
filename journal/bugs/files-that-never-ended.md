# Files that never ended, or ended for a false reason

CO5, CO7 (SS3), CO9 and BR9, found by independent tests of the connectors, of load and of the browser client.

| Id | How it showed | Cause | Fix |
|---|---|---|---|
| CO5 | A receiver that lost its place in a sleep waited for ever. | The sender had dropped the file, and a receiver spoke only after news. | It asks after 3 s of silence, and the status of an unknown file is answered with `Left`. |
| CO7 | 10 of 600 small files failed, as if a party had left. | New offers starved an old one until its number was forgotten. | The oldest unanswered offer goes ahead of any other. |
| CO9 | A party that was put out was never told that its files had failed. | Only a later poll closed them, and none came. | `Hangup` does. |
| BR9 | A file was done for its sender, and cancelled for its receiver. | The Worker said `Done` before the page had the last piece. | The page confirms, after `accept` has made its Blob. |

No packet's format changed. A sender of the last release does not answer CO5's question.

**Tests.** `TestEveryFeatureFollowsEveryWayThatAStayBeginsPausesOrEnds`, `TestNoneOfManySmallFilesIsLeftBehind`, and "a page that is held up" in `features.test.mjs`.
