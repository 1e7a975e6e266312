# The picture stays on a relay that drops only large packets (U5)

**How it showed.** In the play `narrow`, a relay's network drops what it sends of over 400 bytes, for 10 s. All 30 streams on it had no picture for the whole 10 s, though three other relays had room.
[The browser's entry](../browser.md) had foreseen it: "nothing detects it".

**Found by** the outside check, with real processes.

**Cause.** Signs of life, probes and some sound are small and still pass. So the path seems alive and merely lossy, and the probes that choose a home find nothing wrong with it.

**Fix.** The sender sees from the reports that, for 0.7 s, everything over some size was lost and what was smaller was not. It says so in its view of the relay, and the call flees as from any spoiled home.
The fault may be the party's own network, so that is at most once in 15 s.

**Test.** `TestThePictureLeavesARelayThatDropsOnlyLargePackets` fails without the fix, and has lost its mark. So does the simulated `TestACallLeavesARelayThatPassesOnlySmallPackets`, which has the hole on either side of the relay, and for either party alone.
There the picture stands still for 0.9 to 2.5 s. In the play, run once more, the 30 streams had theirs back in 3.3 s at most, and 20 of them within 1.5 s. `TestAPartyWhoseOwnNetworkPassesOnlySmallPacketsStillSeesAndHears` shows that a vain flight does not harm the other direction.

**Cost.** One more flag in a view. The rule never fired in 240 simulated calls with no such hole: `scenarios/link` and `calls`, 60 cliffs and 150 random calls.

**Review.** A first review checked only the tests. The one that lost its mark is otherwise the same, and passed 8 of 8 runs. Each of the marked one's three holes fails.
A further review put the only other relay 50, 150, 200 and 300 ms from each party, with the hole at the relay or at one party. The fix held at 50 and 150 ms, and made things worse beyond.
That was U5c: in all 8 such calls nobody heard anything for 15 to 26 s. The call then fled only where the way would be under 350 ms, and `TestACallDoesNotFleeANarrowPathForARelayThatIsTooFar` passes.
A third review broke that mend. It took the way for the deciding party's own round trip, so with the peer behind a satellite the call still fled, and the sound stopped for 6.8 s.
The way is now the mean of that and the longest of the peers', if it is longer. `TestACallDoesNotFleeANarrowPathForARelayThatIsTooFarForThePeer` fails without that.

## The second fix: packets that fit

**Cause.** The flight often took over 1.5 s, and was no help when the hole was in a party's own network: there the picture never came back. A hole from about 550 bytes was not noticed, since any packet over 576 that arrived ended the count.
And at a high rate a lost packet was forgotten before it was counted.

**Fix.** The sender keeps 1.5 s of fates, and looks for any size above which all was lost. On half of the evidence for a flight it cuts its packets to the largest size that passed, and tries larger ones with padding. It flees only if what it then sends is still dropped.

**Test.** `TestACallLeavesARelayThatPassesOnlyThePiecesOfSmallFrames` has lost its mark. `TestThePictureFitsANetworkThatPassesOnlySmallPackets` is new. Both fail without the fix.

| Simulated | Before | After |
|---|---|---|
| The longest gap, a hole at the relay from 400 to 500 bytes | 2.5 s | 0.7 s |
| The same, in a party's own network from 350 or 500 bytes | for good | 0.5 s |
| The picture behind a hole from 700 or 1,000 bytes | 120 to 440 kbit/s | 2,400 kbit/s |

**What failed.** A first version stalled in 14 of 60 draws. Sound rides with the picture, so at a high rate no packet was small, none arrived, and none was seen to be lost. While nothing arrives, a small one now goes with each frame.
It also gave up the frames in flight only at the moment of the cut, and missed those that a move had sent meanwhile.

**Cost.** More headers, and five lost packets a second, while a path is narrow. In 200 calls of the population, none of which has such a hole, packets were cut once.

**Review.** An independent review ran the play `narrow` with seed 48311: no promise was broken, and its 30 failovers took 1 s at most. Simulated policers did about as before, and packets grew back once a hole had healed.
A receiver that passes nothing over 250 bytes leaves the others of its group 55 to 90% of the bitrate that it used to, and no freeze.

It also found a new bug. A frame is at most 1,000 pieces, so one receiver behind a hole of 400 bytes kept a shared page of 400 kB from everybody, for good.
Such a frame is now cut as for a wide path, and sent to the narrow one too, whose loss parts it from the others. `TestOneReceiversNarrowNetworkKeepsNoLargeFrameFromTheOthers` fails without that.
Two other mends failed. To give the frame up for that receiver kept all frames leaning on the last that it had. To allow 6,000 pieces served it too, but pages of 1 MB in the smallest packets then stalled everybody, probably at the relay's limit of packets.

## The third fix: large frames that fit (U5d)

**Cause.** That mend left the narrow receiver itself with no frame of over 1,000 of its packets. More pieces had stalled everybody since the sender paced them by bytes alone, and so passed the relay's 2,000 packets a second.

**Fix.** A frame's limit is in bytes, the same as before, and it may have as many pieces as the narrowest path needs. A packet on a narrow path is paced as if it were 420 bytes. The exception for large frames is gone.
A receiver counts the room that it leaves for pieces against its limit of memory.

**Test.** `TestALargeFrameCrossesANarrowNetwork` has lost its mark, and has gained a page of 1 MB through a hole of 300 bytes. That case fails without the pacing, and both do without the pieces.

**Cost.** A piece's count may be up to 6,000. Those who share a layer with a narrow receiver get its large frames in small packets too, so that a page of 1 MB takes them 4 to 6 s.

**Review.** An independent review sent pages of up to 1.07 MB to three receivers, two of them behind holes of 300 to 900 bytes. All got the page and the pictures after it, and lost no sound.
Pieces that each began a frame of 6,000 made a receiver hold 12 MB, from 4 with 1,000, and cost it about a third more time each.

## The fourth fix: a relay that passes only beats

**Cause.** At 100 bytes no Media, report or Presence passes, so the sender has no fates to sift. Each party lost the other three times a second, and an empty beat ended each alarm, so the call stayed for good.

**Fix.** Three alarms in quick succession, with no Media between, count as a narrow home. The picture is back in 2.1 s at most, in 16 simulated cases. `TestThePictureDoesNotStayOnARelayThatPassesOnlyBeats` fails without it.

**What failed.** We first took it for one long search, and had that flee, or sit at a standby too, after 0.5 or 4.5 s. Nothing changed, since no search lasted. Two alarms in place of three gave 1.7 s, which is still too slow and would flee more often for nothing.

**Still open.** Three of the 16 take over 1.5 s, so `TestThePictureFailsOverFromARelayThatPassesOnlyTheSmallestPackets` keeps its mark. Only Media is cut to fit.

**That fix caused NF2,** which an independent test found. A listener never sends Media, so 40% loss on its own uplink moved the call every 15 s. Alarms now count only within 10 s of Media from a peer, so a relay that has such a hole from a call's start is not left for them.
Five real calls made no move. `TestAListenersLossyUplinkMovesNoCall` has none in 12 calls, and 11 without the fix.

**A one-way call stays there (WF2, open).** An independent test with real processes heard nothing for 15 to 20 s or more in 7 calls of 8, with a peer that only receives. `035223d0` has it too.
By reading, `countAlarm` needs repeated alarms, which a peer that only beats does not raise. No fix was tried. `TestAOneWayCallLeavesARelayThatPassesOnlySmallPackets` is marked.
