# A page altered messages, or lost them and files without a word

ME11, PG4, PG5, PG6, PG10, PG11, PG15, PG18 and PG19, found by an independent test of media and by trying the call page on screen.

| Id | How it showed | Fix |
|---|---|---|
| ME11 | Bytes that are not UTF-8 were replaced. | `message` has `data` too, and `send` takes bytes. It refuses half a surrogate pair. The call page says when a message is not all text. |
| PG4 | The warning of an undelivered message went to a hidden panel. | The last screen has each message that is in doubt. |
| PG5 | What was written while a party reloaded was neither delivered nor marked. | It is marked when that party comes back. |
| PG6 | A file that was not saved went with the call. | The last screen offers it, and the browser asks before the page goes. |
| PG10 | A reload forgot the limit on data. | It is kept with the other choices. |
| PG11 | A pasted line break became a space. | The field is a `textarea`. |
| PG12 | Somebody who reloaded was said to have left. | A page cannot tell a reload as it goes, so for 15 s the others are told that it may be either. |
| CL4 | One who left while her file moved was told nothing of it. | The last screen lists it. |
| PG15 | A second tap on Join hit Leave. | Leave is disabled for 0.8 s after Join. |
| PG18 | Warnings had ids for names, one outlived its cause, and a link's closing full stop broke it. | Each is mended. |
| PG19 | The notice covered a picture's buttons, and a second screen shrank when the first stopped. | The notice is lower, and the other screen is enlarged. |

**Tests.** `unawares.test.mjs`, `layout.test.mjs` and `features.test.mjs`, in `clients/web/test`.
