# The call page and the fleet page said what was not so

**Found by** an independent review of `833328a`, which used both as a new user would.

| How it showed | Cause | Fix |
|---|---|---|
| "May not have reached" stood under the message before the lost one. | `undelivered` came before `send` had resolved. | The Worker holds its events until it has answered. The page marks each message, and adds no line. |
| "dose: 12.5 mg" went as "dose: 12.". | The field's `maxlength` cut a paste. | The field takes anything. A message of over 4,096 bytes is refused, and stays there. |
| A muted microphone opened after a reload. | The choice was not kept. | It is in the tab's history, which lasts even where storage is forbidden. |
| A double click on Unmute left it open. | The button went by the track, which was still opening. | It goes by what was asked for. |
| An unplugged camera scored bad seconds. | Only a screen's end was watched. | Any track that has ended, is disabled or is muted by the system is off. Unplugged for 10 s of 15, a call now has 0 bad seconds. |
| Ten minutes after a relay died, `/fleet` and `status` said that all was well. | They showed the table that calls are routed by, which lets go of a silent relay. | Each coordinator keeps an inventory on disk. A relay leaves it by draining, by being revoked, or by `status --forget`. |

Keeping dead relays in the table would have been less code. But the table is empty after a restart, so a rolling upgrade would have ended the alarm.

**Tests.** `clients/web/test/truth.test.mjs`, the first of `devices.test.mjs`, and `TestADeadRelayIsATroubleUntilItIsForgotten`.

**Cost.** A relay that is taken out of service without draining must be forgotten by hand. A relay that died before every coordinator's disk was replaced is not listed.
