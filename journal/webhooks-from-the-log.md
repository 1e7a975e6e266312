# The leader sends webhooks from the logs, and commits which were refused

## The problem

Each coordinator kept its own copy of every event in files, waited its turn, asked the others what they had delivered, and copied their files. That had three open bugs:

- K10b: a join that one coordinator heard alone was lost with its disk.
- E23: 64 refused events ended a round, so those behind them waited a minute for each 64.
- S21b: refused reports filled their 64 MB of files, and later ones waited for a week.

And 64 requests at once carry 1,280 events a second to a receiver that takes 50 ms, where a fleet makes 7,500.

## Options

All but the last were weighed on paper.

| | |
|---|---|
| One cursor | One event that is always refused stops all others, or has all later ones sent again at each election. |
| A cursor, and the refused events themselves in the roster | A dead receiver copies every report into the roster. |
| Several events in a request | It changes the public format. |
| Reports sent by the store's leader | Its format has room for one position, and no list of the refused. |
| **For each type, a cursor and the spans of positions that are still owed** | The events stay in their logs. A dead receiver is one span, and so costs nothing to keep. |

Each event is tried as soon as it is read, by 192 requests for each type. Retries have their own requests, so they hold up nothing new. They come after a second, and then in rounds.
In virtual time, 7,500 events a second to a receiver that takes 50 ms are all delivered within half a second of the last. It has not been timed against a real receiver.

## What it costs

- A dead receiver gets each new event once, and up to 512 retries a second for each type. Before, it got 64 a second. `Retry-After` on a 429 or 503 silences all of them.
- A new leader sends again about a quarter of a second of events. With over 512 separate runs of refused events, it also sends again some that lay between them.
- A join that is always refused keeps all later joins and leaves in the outbox, until it is given up on or four million have followed it.
- Nothing is sent while the roster has no leader.

A backup still holds the joins and leaves that wait, in the old files' format. So the one reader sends both a restore's files and those that `833328a` left. After an upgrade each coordinator sends its own, so a receiver may get each up to five times.

A 410 is retried like any refusal. Standard Webhooks would have the endpoint switched off, but there is only one, and its events would be lost.
Signing with two secrets at once is not built. `WebhookSecret.Read` now takes a header with several signatures.
