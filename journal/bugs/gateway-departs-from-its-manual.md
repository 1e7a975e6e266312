# The gateway did not do as its manual said, and `/status` did not say why (US6, US8, CO13, CO15, ME15, W4d)

**Found** by independent tests of the connectors, of media, and of ordinary surroundings.

| How it showed | Cause | Fix |
|---|---|---|
| Packets of 1,500 bytes were dropped, and key frames were blamed. | Pion's buffer | It takes 8,192 bytes. Missing packets have their own advice. |
| After a new SSRC, or with a token that bars the camera, no picture went and no reason was given. | `unsent` was set only by a frame's date. | One `feed` follows each offered track, and gives silence and the call's refusals as reasons too. |
| A second token of a name put the first tool out. | All tokens shared one device. | While the first has a tool, the second dials as another device, so the coordinators refuse it. |
| A file waited two minutes. | Nobody answered. | It is refused. |
| A `screen` of `motion` was not shown. | Its content was compared. | Only its name and kind are. |
| A tool whose timestamps had stopped was refused for good. | They look like a backlog. | After 10 s with nothing to send, its session is ended, so that it offers again. |

**What failed (RE4, RE5).** At first every token was a device, and the gateway itself hung up a party whose tools had gone. An independent test found that an unchecked token could do that,
and that the hang-up could hold the name for 14 s. `TestOnlyTheCoordinatorsGiveADesertedPartysNameAway` shows both.

Another found that the feed went on blaming a tool that had ended its session (CL5). Nothing is due from a closed one. A third found the same of the field `unfit` (CM5), which is now cleared with the rest (`TestTheStatusWarnsOfAToolsPace`).

**Cost.** A killed tool that starts again with a new token waits up to 7 s. A name in use takes 12 s to be refused.

**Still open.** If only one track falls behind, the session is kept, since FFmpeg would not offer again and would lose the other too. `/status` says what to do.

**Tests.** `TestAToolsPacketsMayBeLargerThanEthernets`, `TestTheStatusSaysWhyEachTrackIsNotSentAndAHopelessSessionEnds`, `TestASecondTokenOfAToolsNameWaitsUntilThatToolHasGone`, `TestAGatewayRefusesFiles`, `TestWatchersGetASharedScreenInPlaceOfTheCamera`.
