# A muted nurse was heard, and the pages kept quiet about what they lost

**Found** by an independent test of the examples on screen.

**How it showed.** With one microphone, the telehealth example opened that as the stethoscope, and went on sending it while the nurse was muted. Its exam camera did the same with a stopped camera. A reload of either example turned both devices on again.

**Cause.** The examples had their own, shorter copy of the call page's handling of devices, which had been mended already.

**Fix.** `kit/devices.js` takes neither of the room's devices for a second one, and keeps what was turned off through a reload. Where storage is forbidden, both begin off.
Picking another device is not enough: a system may make the stethoscope its usual microphone, so that the other is the room's. So muting silences every sound, as on the call page.

**Cost.** The example's stethoscope and exam camera can no longer be tried with one device. The nurse cannot mute the room and send only the stethoscope.

**Also mended.**

- Only the reply to *Stop recording* told of a recording's end. The backend now keeps each outcome, with its files, and the page asks for them.
- The call page keeps its messages in the tab's storage, beside the token, only while it is hidden or reloading, and never after the call. If it could not, it says that they were cleared.
- An enlarged photo closes when somebody points or shows a new picture. `Board.covered` names a screen that begins behind a freeze.
- A sender makes a file's name fit, and so receivers of any release take it.

**Tests.** `examples.test.mjs`, `transcript.test.mjs` and `pointing.test.mjs` in `clients/web/test`, and `TestALongOrOddNameIsMadeToFit`.
