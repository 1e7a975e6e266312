# A group that failed over to two relays stayed apart (R12)

**How it showed.** In drawn fleet 5100485, which has hardly a free seat, three of a call of four found one at a relay that a refusal had named. The fourth had not heard of that relay, and took a seat at another. They were still apart when the run ended, 14 s after the fault.

**Found** in development, in the simulator.

**Cause.** Those who have each other search for a lost party for only 5 s, and then leave it to find them. But it may not know their relay, or may have found another who is lost, and stopped too. With twelve relays the coordinators are asked only after 25 to 120 s.

**Fix.** Until then, a group that lacks a party pings every relay that it knows once in 4 s, and takes a seat where that party is.

**Test.** `TestAGroupThatFailedOverInTwoHalvesComesTogetherAgain`: the halves meet within 1.5 s of the heal, where they took 6.3 to 7.2 s. In the first case the call is whole 1.7 s after the fourth party gets its seat.

**Cost.** With twelve relays, three Pings a second on each lane, for up to two minutes after a party of a group falls silent. A party with only TCP connects to each relay for that.

**What failed.** Looking only when two parties are lost mended the halves, and not the first case.

**Review.** An independent review had the fourth party sleep, sit silent at another relay, or move on every 3 s, in 72 calls with twelve relays, and killed the home or that relay in two thirds of them.
The other three never stalled for over 250 ms. A sleeper cost no seat, and a squatter only its own. One that kept moving held up to five at once.

**Still open.** That call still stood still for 7.3 s, as the fleet was full for most of that time.
