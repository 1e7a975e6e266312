# A muted party was heard

PG2, PG3 and BR7, found by trying the call page on screen and by an independent test of the browser client.

| Id | How it showed | Fix |
|---|---|---|
| PG2 | Mute left a stethoscope or other sound playing. | Mute pauses that too, and the page says so. One whose token allows no microphone has no such button, and is not shown as muted while the sound goes. |
| PG3 | Opening the link again unmuted, since that replaces `history.state`. | Choices are in `sessionStorage` too. |
| BR7 | When a headset went, `Input` opened another microphone, enabled. | A new track is disabled if the last was. Nothing stands in for a `music` input. |

**Cost.** On the call page, a stethoscope cannot be sent with the room's microphone muted.

**Tests.** The first two of `clients/web/test/unawares.test.mjs`.
