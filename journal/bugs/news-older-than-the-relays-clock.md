# A deep queue on the way back stalled a picture whose own link was wide (F5b)

**How it showed.** In a relayed call, the way back fell to under 150 kbit/s behind a deep queue. The healthy picture and its sound stopped for up to 12 s, with prompt feedback too.

**Found** during the fixes or their review.

**Cause.** The relay's clock in news wraps after 6.5 s. Older news was read one turn too late, so the uplink seemed to have a queue of 6.5 s, and the sender stopped. Two smaller causes lay behind that.
While a way back stayed thin, the sender waited for its own leg to prove that it had not fallen too, by news that could not come. And a sender with no news uploads each packet twice, which overflowed an uplink that it knew only roughly.

**Fix.** The stamp's own clock, which wraps after 105 s, or a report's time, says how long the news was held (`flight/news.go`). A way back with no room for the floor is no sign of a fall for longer than 0.8 s. With news so old, a picture and its copies take 45% of the uplink.

**Test.** `TestADeepQueueOnTheWayBackStallsNoPicture` fails without the fix. `TestAFallOfTheWayBackAloneNeverStallsThePicture`, the first case, has lost its mark, with the same 200 calls. The figures are [with the floor's](../floor-figures.md), and all simulated.

**Cost.** A sender that has had no news for 2.4 s sends a smaller picture. No format changed.

**What failed.** Reading each news as following on from the last left a stall in 24 calls, where the queue had dropped some seconds of it.

**Still open.** With late feedback, the healthy picture is still under the floor for a few seconds, until its own news comes. That is the price of [heeding the way back](way-back-falls-alone.md), and is listed with F5.

**Review.** An independent review restarted both relays twice in a call, and paused them for 8 s, with prompt and with late feedback. All 16 calls fared as at `7347648`.
