# Browsers and the gateway counted frames that nobody saw (W5)

**How it showed.** With a decoder that failed, no picture was painted, and the stored report said 233 played and no bad second. With one that stalled, pictures were painted up to 486 ms after capture. The gateway counted 243 pictures with no watcher.

**Found by** the independent review of `a965b38`.

**Cause.** A frame was counted as it left the endpoint.

**Fix.** With `Confirms`, a frame that was read has no verdict until the application gives one, and is lost if none comes within a second. The final count waits for those, and seconds are scored by when frames really played. A browser confirms a picture when it draws it, and sound when the worklet starts it, both only within 400 ms. The gateway confirms what it sent in time to a watcher that can decode it. [A late reference](gateway-sends-late-pictures.md) is never sent to be shown. [Its page](../../docs/gateway.md#the-deadline-and-what-counts-as-played) says what it cannot know.

**Test.** In `deadline.test.mjs`: the first cases (a stalled and a failing decoder), "sound that a loudspeaker never played is lost, at both ends", and "the worklet starts no sound after its deadline". For the gateway, `TestWithNoWatcherNothingCountsAsPlayedAtEitherEnd` and `TestAWatcherIsLeftWithNoLatePictureAndOnlyWhatItWasSentIsPlayed`. These four fail with the first fix. A `paint` record now has the time of the deadline's check, just before drawing, where it had the time just after.

**Cost.** On `geostationary.yaml` in two Chromiums, the worse stream had 13% and 18% bad seconds in two runs, against 13% and 16% before, when what the browser dropped was not counted. The machine was busy, and runs vary by more than that. In the simulator, handing over 20 ms early changed at most one bad second in 18 runs of `geostationary`, `drop` and `lossy-distant`; the browser's 35 ms was not tried there. On a starved machine the count is much worse than before, and true: in a group of four on five busy cores, Firefox played under half of its sound. A gateway that only publishes now reports all that it receives as lost.

**What failed.** With 20 ms to spare, a card that asks for sound every 23 ms missed every ninth frame of a satellite call, and the worse stream had 63% bad seconds. Frames are now due 35 ms early. Sending a watcher no late picture, and asking for a key frame instead, was tried in the simulator. It cost up to 5% of the pictures with key frames six times the usual size. With twenty times, those were late in their turn: 844 pictures were shown for 2,191 on `geostationary`, and 1,555 for 3,487 on `thin-and-lossy`. It was later kept for H.264, which allows nothing else.

**Review.** The first fix counted a frame as played and took it back later. An independent review found that this missed all that the worklet dropped and the whole gateway, could not take back a frame once the count was final, hid freezes from the bad seconds, and could record a reference after the picture that needed it. It was replaced. A second review found the changed `paint` record less strict than the old. Drawing takes 2 ms, and took up to 44 on a busy machine, and 1 picture of 727 was finished 400.5 ms after capture. Drawing now starts only with 5 ms in hand, and a picture that is finished late is lost ("drawing takes time, and a picture counts as played only if that ends by the deadline", which fails without that). What the 5 ms cost a satellite call was not measured.
A further review read the margin for drawing and found nothing. The watcher's test checks all that it did before its helper was taken out.

**Still open.** The sound card's own latency is not in the deadline. Two fixes were built, each of one line in `audio/play.js`, and played once between two Chromiums on three busy cores. This is the share of each way's sound that counted as lost:

| | `calm.yaml` | `geostationary.yaml` |
|---|---|---|
| As it is | 0%, 0% | 28%, 21% |
| Take the card's latency off `latest` and off the longest delay, so that late sound is dropped | 0.2%, 1.2% | 85%, 51% |
| Play it, but count it as late if `delay + late + outputLatency` is over 400 ms | 1.5%, 31% | 100%, 100% |

The first leaves a satellite call with too little sound to talk. The second reports sound that was heard as wholly lost. Where the path and the card together take over 400 ms, sound is either late or never heard, so neither was kept.
"sound must leave a slow card by its deadline", in `worker.test.mjs`, is expected to fail.

Nor does a page know whether its canvas is seen, or a gateway what its watcher shows. A canvas that is out of the document or in a hidden tab may be feeding a picture-in-picture window or a recording, with no sign to the code that draws on it. To count its pictures as lost was not built.
