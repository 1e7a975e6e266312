# A party that had left stayed on, and one that came late missed things

CA1, CA6, BR8, BR10, BR11, BR15 and CO10 (BR13), found by independent tests of the SDK, the browser client and the connectors. [The design](../arrival-and-departure.md) has the common cause.

| Id | How it showed | Cause | Fix |
|---|---|---|---|
| CA1 | After a lost goodbye or a crash, a party kept its place in the roster, its part of a cap and its hold on `Send`. | Only a goodbye, a removal or a successor ended a peer. | So does a coordinator's word. |
| CA6 | A sleeper that woke listed four others for 5 s. | It took all its old peers to be changing slots. | One of those departs before a fourth arrives. |
| BR8 | A message that was sent on being let in reached nobody. | Only peers that had been met had mailboxes. | Each stay in the coordinators' notes gets one, or an `Undelivered` if it is never met. It holds `Send` back like any other until it is said to be unmet; a test of the fix found that missing (PA2). |
| BR10 | A returning party's stethoscope played unasked. | Its wants outlived `Peer{Left}`. | `depart` resets them. |
| BR11 | `unproven` never ended. | Nothing ended a leaver's doubt. | `depart` does. |
| BR15 | Each visitor leaked a canvas. | The Worker kept a party's own player. | It goes with its tracks'. |
| CO10 | A latecomer never got a mark. | It was translated once, before its picture's owner was met. | It is kept as it came, and looked at again when parties or tracks change. |

**Cost.** A crashed party is still listed, as unreachable, until the coordinators time it out after about ten minutes. `Undelivered` now comes when a party leaves, and those messages may yet arrive if the same stay returns.

**Tests.** `internal/endpoint/arrival_test.go`, and the last of `clients/web/test/features.test.mjs`.
`TestMessagesOutlastAChangeOfSlots` demanded that no message from before a meeting arrive, which is BR8. It now lets them begin sooner, and still allows no gap, repeat or late start.
