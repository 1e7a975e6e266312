# A relay that restarted, or heard no coordinator, missed a removal (U1, V1)

**How it showed.** A relay that restarted over a minute after a removal seated that party again. And if a call's relay answered but heard no coordinator, a removed party went on hearing for up to five minutes.

**Found** during the fixes or their review.

**Cause.** Relays heard of a removal only by its summons, which lasts a minute. Parties took a relay's answer to mean that it would pass one on.

**Fix.** Each relay pages through every coordinator's removals, in the answers to its reports, and keeps the void tokens in its folder. One that has heard no coordinator for a second tells its parties, and they keep a Hello waiting until it does.
A party that only one relay has answered for 6 s does the same, since a stolen relay would say nothing (V1).

**Test.** `TestARelayThatRestartsLongAfterARemovalKeepsThatPartyOut`, `TestARelayThatRestartsWithNoCoordinatorKeepsARemovedPartyOut`, `TestARemovalIsInTimeThoughTheRelayHearsNoCoordinator` and `TestARemovalThatNoRelayPassesOnTakesTwoSeconds`. Each fails without the fix. `TestARemovalThatNoRelayPassesOnIsStillLearnt` now has two relays lie, so that it still tests the check-in.
For V1, `TestARemovalThatAStolenRelayWithholdsTakesTwoSeconds`, which was marked, and `TestARemovalTakesTwoSecondsWhenOnlyAStolenRelayIsLeft`.

**Cost.** Not measured. A relay keeps up to two million void tokens, where it kept 131,072, and a million take at least 50 s to reach it. The parties of a relay that is cut off each hold a connection to every coordinator, and so do all the parties of a cluster with one relay.
While every coordinator is down, all parties keep trying them, with the usual backoff. A relay takes up to 1.5 s to notice, so a removal at the very moment of a cut can be that much later.

**What failed.** At first a relay told every seated lane. One that had only gone deaf then had its parties open connections just as they were failing over. It now tells only those that it hears.

**Review.** An independent review found two herds of Hellos. A relay that had only stalled said that it was cut off as it woke, so after a stall of the fleet every party would dial every coordinator.
And parties heeded any relay that they probed, which for one relay is much of its region. Now time in which a relay did not run does not count, and a party heeds only the relays that it uses, while they answer:
`TestARelayThatStalledDoesNotSayThatItIsCutOff` and `TestOnlyThePartiesOfARelayThatIsCutOffWaitAtTheCoordinators`. The simulated fleet passes on no summons, so it showed neither,
and the herd that follows an outage of every coordinator has not been measured.
A first form of that rule heeded the home alone. It drew `TestAGuessDoesNotDrawACallFromAPathThatServesWhateverChanceDoes` anew, and in 1 draw of 240 the sender went back and forth between two paths for 3.7 s. That was not looked into further.
The late failovers in `scripts/audit removals`, where every relay is killed at once, are not new: with seed 28478 four streams were late at a965b38 and one after the first fixes and again after these, and with seed 7 none in either.
A further review read those mends, and the two tests that changed with them: the one that lost its mark is otherwise the same, and the second relay leaves the other with only the check-in to pass by. It confirmed the delay of 6 s, below.

**Fix, for stolen relays (V1).** Two could still withhold a summons for five minutes, and one for 6 s. No rule about relays can end that, since a stolen one answers as an honest one does.
So the relays are no longer the only way: a party with nothing to say keeps a *watch* at each coordinator that has room, which is a Hello that shows only its place, and is held until its call has a removal.
It is the drivers' doing, in Go and in the page, and touches neither the endpoint nor the desk's memory. A watch's failures do not put off the next Hello, and in Go that is never sent by a connection which only a watch has kept open for 10 s, as it may have died unseen.
`TestARemovalTakesTwoSecondsThoughEveryRelayIsStolen` has real processes, three relays whose Notices are all dropped, and a guest that heeds nobody. Without the fix the guest goes on hearing, in both of its cases. `greet.test.mjs` has the page's part, and `TestWatchesNeedAPlaceAndLeaveRoomForOtherRequests` the limit.

**Cost, of that.** Each party holds a connection to each coordinator, up to a quarter of `max-connections`: 8,192, and about 800 MB. On each it sends a small request every 20 s, and a ping every 5 s.
A page's was seen to be 227 bytes. The simulator leaves it out. The play `evictions` (seed 8948) broke no promise with it. Tests with real processes now learn of removals by both ways, so summonses alone are tested only in virtual time.

**Review, of that.** An independent review had 6,000 parties ask one real coordinator, which had room for 4,360 watches, all on three cores, in one run. They cost it 100 kB each, and 12 to 28% of a core.
A new party's Hello and report took 6 ms each at the median, as without them, and at most 16 ms. As the coordinator restarted and all came back, a Hello took up to 1.6 s and a report 0.5 s, and none failed.
In Chromium without TLS, as under `harborline up`, six parties' watches took all of the browser's connections, and the next waited 4 to 6 s to join, where it took 0.8 s. A page now watches only over TLS (`greet.test.mjs`), so a proxy before `--web` should speak HTTP/2.
It also found, by reading, that a page's Hello could [go to a connection that had died unseen](hello-on-a-dead-connection.md).
A later review ran watches in Chromium over TLS, with every relay stolen (`scripts/audit-browsers pages`). The guest's last picture came under 0.7 s after its removal. With no watch it went on seeing.

**Fix, for a large fleet (V1).** A party for which a coordinator has no connection to spare watches there by UDP: one datagram every 15 to 20 s (`mirror/watches.go`, `driver/watch.go`).
The coordinator passes on its own summons as a relay would, so the endpoint is unchanged. `TestARemovalTakesTwoSecondsThoughEveryRelayIsStolenAndNoCoordinatorHasRoom` has real processes. Without the fix the guest heard 95 frames in the 2 s that should have none.
`TestOnlyAWatchersOwnAddressIsToldOfItsCallsRemovals` has replays, forgeries and the limits.

**Cost, of that.** One real coordinator was sent the watches of 600,000 parties for 70 s, 34,000 a second, by one socket on loopback, in one run on a busy machine. It answered 99.6%, and kept 64 MB. It and the sender together used 0.8 of a core.
A Hello meanwhile took 1.3 ms at the median, and at most 30. A party has one more socket for each coordinator and network, and sends 36 bytes on each (128 in that run). A Welcome is 55 bytes longer.

**Review, of that.** An independent review found that it [sent to unproved addresses, and could be blinded](watch-by-udp-unproved.md). A forged Notice only makes a party ask a coordinator, so it puts nobody out.

**What cannot work.** A signed word from the coordinators, which relays must pass on, was not built. It only tells a party that it must ask a coordinator. Stolen relays would keep it from all their parties at once, which is 7,500 for each of 80 relays in a full fleet.
Each would then need a connection at which to wait, as now, and within a second, where a coordinator takes about 2,300 new ones a second. Every honest silence of over a second, as in the loss of a site, would draw the same herd.

**Still open.** A relay must take failovers with no coordinator, so one that has never been told of a removal seats that party until it is. Nobody hears that party.
A page, or a party with no UDP, can be reached only by a connection. If no coordinator has room for one, it depends on its relays, as before (V1): `TestARemovalThatTwoStolenRelaysWithholdTakesTwoSeconds` and `TestARemovalTakesTwoSecondsJustAfterTheLastHonestRelayIsLost` stay marked for that.
Only a greater `max-connections` helps, at 100 kB for each watch. Any party depends on its relays for up to 4.5 s after every coordinator was out of reach, or 20 s if it watches by UDP and [all have lost their disks](restart-forgets-watches.md), and after its address has changed.
One that watches by UDP hears of a revoked key from its relays, or when it next checks in: to tell all at once would swamp the coordinators.

## A party with no UDP

**Cause.** Between a quarter and half of a coordinator's connections were kept for pages, since they cannot watch by UDP. An application that could not either was offered none.

**Fix.** Once its watches by UDP are silent at every coordinator, it says Hello again with `no_udp`, and is treated as a page is. `TestARemovalTakesTwoSecondsThoughEveryRelayIsStolenAndNoUDPReachesACoordinator` has real processes, and fails without the fix.

**Cost.** One more Hello from each such party, and also from any that watches by UDP through an outage of all the coordinators. It needs the new SDK.

**Two ways to lose that one watch (CF2, CF3).** An independent test of the core found both, with over half of each door taken, and relays that heard nothing of the removal. The removed party then heard on for minutes.

| Id | Cause | Fix | Test |
|---|---|---|---|
| CF2 | The coordinator that held the watch was cut off from the rest. | Once it has had no leader for a second, and most do not answer or 5 s have passed, it breaks off such watches. The party then takes its watch to the next, as it already did after a death. | `TestACoordinatorThatIsCutOffHoldsNoPartysOnlyWatch` |
| CF3 | The answer to a Hello from before `no_udp` offered no watch, and so took away the one that a later Hello had won. If it came first, `no_udp` was never said. | Such an answer counts for neither. | `TestAnAnswerToAHelloFromBeforeUDPFailedCostsNoWatch` |
| NF1 | Found by a test of CF2's fix. If the cut-off coordinator alone had room, its watch was not one "for one alone", though the party had no other. | It answers every watch, and offers as if it had no room. A page is then sent on as in CF2, and an application first tries UDP, which takes 3 s. | `TestACoordinatorThatIsCutOffOffersNoWatchToRelyOn` |

All fail without their fixes, and the tester's scripts pass. For 2 to 5 s after the cut, such a party still depends on its relays.
An election moves no watch, since each move costs a handshake. Nor does a cut-off coordinator keep its bulletins from the relays: with most coordinators down, that would send every party to the last one.

**What is left of V1** is a coordinator with half of its connections busy (`TestAPartyWithNoUDPMayWatchHoweverBusyItsCoordinatorIs`, marked). A party that only a connection can reach must either hold one or keep making them.
With N such parties, room for C and H handshakes a second, some wait (N − C) / H seconds. For 600,000 pages and five coordinators as they are by default, that is 45 s at best, with nothing left for new calls. So no design keeps to 2 s without more coordinators or `max-connections`.
A shorter wait than five minutes is possible for fewer parties, by asking more often. That was not built: each coordinator would have to set the pace of a herd that it cannot count.

**One watch after an outage (UF2, open).** An independent test of NF1's fix saw 22 of 22 parties with only TCP keep one watch, for three, after 6 s with no leader, and none once that coordinator died.
By reading, the healed coordinator's full offer answers a watch, which `Greeter.Answered` does not spread. An honest relay still ended the call in 1.3 s. The fix was kept, since NF1 let a removed party hear on.
No mend was tried, and there is no test.
