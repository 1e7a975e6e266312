# The picture stays on a relay that drops only large packets (U5)

**How it showed.** In the play `narrow`, a relay's network drops what it sends of over 400 bytes, for 10 s. All 30 streams on it had no picture for the whole 10 s, though three other relays had room.
[The browser's entry](browser.md) had foreseen it: "nothing detects it".

**Cause.** Signs of life, probes and some sound are small and still pass. So the path seems alive and merely lossy, and the probes that choose a home find nothing wrong with it.

**Fix.** The sender sees from the reports that, for 0.7 s, everything over some size was lost and what was smaller was not. It says so in its view of the relay, and the call flees as from any spoiled home.
The fault may be the party's own network, so that is at most once in 15 s.

**Test.** `TestThePictureLeavesARelayThatDropsOnlyLargePackets` fails without the fix, and has lost its mark. So does the simulated `TestACallLeavesARelayThatPassesOnlySmallPackets`, which has the hole on either side of the relay, and for either party alone.
There the picture stands still for 0.9 to 2.5 s. In the play, run once more, the 30 streams had theirs back in 3.3 s at most, and 20 of them within 1.5 s. `TestAPartyWhoseOwnNetworkPassesOnlySmallPacketsStillSeesAndHears` shows that a vain flight does not harm the other direction.

**Cost.** One more flag in a view. The rule never fired in 240 simulated calls with no such hole: `scenarios/link` and `calls`, 60 cliffs and 150 random calls.

**Review.** A first review checked only the tests. The one that lost its mark is otherwise the same, and passed 8 of 8 runs. Each of the marked one's three holes fails.
A further review put the only other relay 50, 150, 200 and 300 ms from each party, with the hole at the relay or at one party. The fix held at 50 and 150 ms, and made things worse beyond.

**Still open.** That is often more than 1.5 s. And a hole that passes the pieces of a small frame, from about 550 bytes, is not noticed: a picture of 15 to 180 kbit/s then stays on the relay. `TestACallLeavesARelayThatPassesOnlyThePiecesOfSmallFrames` is marked.
U5c, which the fix brought in: the call fled even to a relay that is too far for any frame to be in time. In all 8 such calls nobody heard anything for 15 to 26 s, where without the fix no gap in the sound reached 2 s. It now flees only where the way would be under 350 ms, and `TestACallDoesNotFleeANarrowPathForARelayThatIsTooFar` passes. That mend has had no review.
