# Four waits while the coordinators restart (Z8c, Z8d, Z8e, K120)

**Found by** the project's own simulated tests, and its audit.

## Z8c: four parties took over 5 s to meet

**Cause.** Loss had nothing to do with it. In nearly every late call that we looked at, one party got its place after 4.7 s, from a coordinator that had been back since 2.7 s. Its pauses between tries had doubled to as much as 2.4 s.

**Fix.** For its first 5 s, a newcomer tries a coordinator that it cannot reach about every 400 ms. One that asks for a pause still gets it.

**Test.** `TestFourWhoDialAsTheDesksRestartMeetWithinFiveSeconds` lost its mark. Of its 600 draws 26 failed before, and none of 3,000 do now.

**Cost.** Up to about twice as many attempts to connect in those 5 s, to a coordinator that is down.

## Z8d stays open: a sleeper hears the others, and then loses them

Its slot has gone to a newcomer, and a packet's header has room for one party in each slot. Only the log can give it another.
We tried letting whoever is still heard keep the slot at its peers, against a later grant. The gap then showed in 23 of 80 draws where it had in 42, but the worst grew from 4.3 to 8.9 s, and by design the slot's true holder goes unheard meanwhile. It was dropped.

## Z8e stays open: a sleeper is told that the call is full only by a leader

A refusal ends the stay. With two of three coordinators silent, the third hears the same whether they are down or only cut off from it. In the second case they may have removed a party, so that the call is not full.
So it can refuse only at the risk of a wrong answer, and it waits.
That proves no more than this: the party could be told at once that its place is in doubt, which needs no leader. That is a new event for applications, and was not built.

Its counted test read 0 or 1 and was pinned at 40 of 40, so it could not fail. It now reads the wait, which is at most 10.8 s for an outage of 9. It fails if more draws wait longer than that, or any for 15 s.

## K120 stays open: no slot comes free while every coordinator restarts every 2 s

Each leader then lasts half a second, and a roll takes at least one. We tried having a desk with no leader call the roll itself, and the next leader count that time.
The slot still did not come free, and `TestANamesakeThatIsRefusedAsTheHolderVanishesGetsInByDiallingAgain` failed, since a party's earlier word now passed for an answer.
To count silence across a restart is unsafe, as a talker's answer may have been lost with it. The slot is free a few seconds after the restarts end.
