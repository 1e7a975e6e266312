# A page showed no picture, an old one, a black one or the wrong colours

BR2, BR12, BR17, CL3, CM4, DE3, ME10 and US4, found by independent tests of the browser client, of media and of ordinary surroundings.

| Id | How it showed | Cause | Fix |
|---|---|---|---|
| BR2 | Firefox sent no screen or second camera. | Only the camera's film got the Worker's beats. | Every film does. |
| BR12 | A screen that was enabled again stayed old. | A still screen gives a picture only to a new reader. | A film takes a new reader then. |
| CL3 | In Firefox, a still slide stayed black after a pause. | BR12 mended only Chromium's film. | The element gets a new stream then. |
| BR17 | `publish` of an ended track never settled. | It threw inside a message's handler. | It resolves to a closed publication. |
| DE3 | Firefox sent a stopped picture as live. | Each beat copied the element, new or not. | Beats are skipped while the page is drawn and the element gets nothing. In a hidden tab `mozPresentedFrames` and the like stay at 0, so all pixels are compared three times a second, but for a display's. |
| CM4 | In a hidden tab, Firefox left the others on a slide that had been up for 0.1 s. | DE3's mend compared one sample with the last, and that slide was sent between two that were alike. | One more picture is sent when two are first found alike. |
| ME10 | `freeze` gave a black picture as exact. | The canvas was resized, and so cleared, for a frame that was then late. | The deadline comes first, and a cleared canvas gives no still. |
| US4 | VP8's colours were off by up to 26 of 255. | VP8 names no colour space. Firefox sends BT.601, Chromium its source's, and receivers assumed BT.709. | All decode as limited BT.601. A sender whose encoder reports anything else converts first, but for Firefox, whose report is false. |

**Cost.** Chromium converts in JavaScript when it sends VP8, and makes its first key frame twice. A Chromium page of the last release that sends VP8 is further off in a new page, by up to 47.

**Tests.** `features.test.mjs` and `worker.test.mjs`, in `clients/web/test`.
