# A report missed broken sound, and gave its guesses as facts (K26, K29, DE10)

**Found** by our own comparison of reports with the simulator's truth, and by an independent test of devices.

| How it showed | Cause | Fix |
|---|---|---|
| Sound that a held-up sender never captured was not broken. | Gaps were counted by frame numbers, which such a sender does not skip. | They go by the times of capture, where those are 300 ms or more ahead of the numbers. |
| `explain` said nothing of a dead camera. | A source that gives nothing is a pause, as that of a party with no camera must be. | It gives those seconds, and says that the camera may have failed. |
| A page that could not decode blamed its processor. | Every frame that was not played counted as dropped. | An undecodable one does not. |
| `explain` stated causes, of which 7 in 100 are wrong. | [They are inferences](../causes.md). | It says "probably". |

**Still open.** A hold-up of under 300 ms looks like a long packet, or a gateway's silence. A sender's downlink can still be taken for its uplink.

**Cost.** None known.

**Tests.** `TestSoundIsBrokenWhileItsSenderIsHeldUp`, `TestOnlyFramesThatWereLateAreBlamedOnTheReceiversProcessor`, `ExampleExplain`, and `TestASendersDownlinkIsNotTakenForItsUplink`, which is expected to fail.
