# The gateway confirmed wrong counts (CO3, ME1, OU9, K32)

**Found** by independent tests of the connectors, of media, and of other people's software.

| How it showed | Cause | Fix |
|---|---|---|
| A tool got 360 pictures of a screen, and both ends stored "played 0". | The verdict named no track. | It names the frame's. |
| A tool with a recorder's token got AV1 labelled as H.264, which counted as played. | That token had no say in the codec, and all that was not VP8 was taken for H.264. | Every party has a say, and `harborline record` announces all three. A picture without either start code is lost, and `/status` says so in `unshown`. |
| A tool that asked for H.264 without fragments was sent them. | The mode was ignored. | Such a payload type is not used, and an offer with no other gets 422. |
| An offer that named no mode was answered with none, which means 0, and sent fragments. | The answer repeated the offer. | The answer says `packetization-mode=1`. To refuse would shut out GStreamer, whose usual caps name none. |
| A flooded gateway gave a tool frames 432 to 520 ms old (K32, from the audit), and counted them as played. | It looked at the time only before it wrote. | It looks again before a picture's last packet, and withholds that. It also looks afterwards, and a late frame is lost. |

A process can lose its CPU between its last look and that one write, so a tool may still get such a frame. No design prevents that.

**Cost.** A recorder of an older release makes new pages send H.264 in place of AV1. An older page still sends AV1 to a tool with a recorder's token, which then gets no picture.

**Tests.** `TestWatchersGetASharedScreenInPlaceOfTheCamera`, `TestAPictureInAnotherCodecIsNotPlayedAndTheStatusSaysSo`, `TestARecordersTokenSaysNothingOfWhatItDecodes`, `TestAWatcherThatTakesNoFragmentsIsRefused`, `TestAWatcherThatNamesNoModeIsNotSentFragmentsUnawares`, `TestAPictureThatIsStillBeingWrittenAtItsDeadlineIsNotPlayed`.
