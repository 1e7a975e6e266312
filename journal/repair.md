# Repair

**Problem.** At 12% loss most frames lose a packet. Resends are cheap but need a round trip. Parity is quick but is mostly
wasted, and on a full link it causes the loss that it is meant to cure.

**Design.** One rule does both. A frame is cut into *symbols*, and parity is a *mix* of a run of them, which can stand in for any one that
is lost. Every mix starts at the oldest frame not yet usable, so what a receiver
lacks is a single number, its deficit. `repair.Odds` carries the distribution of that number through the packets sent, each known to
have arrived, known lost, or still in doubt, and gives every frame's exact chance of failing. After each frame and each report, the
sender tops up the oldest frame whose chance is above what the plan tolerates. That chance is 0.6 to 0.96 while a resend could still
follow, and falls to 0.02 at the deadline. A symbol known to be lacking is resent as it is; otherwise a mix goes.

Two seeds at 5f3dc32. Each cell is avoidable bad seconds in % / time frozen in % / kbit/s played.

| Tolerance | `loss-step`, `loss-far`, `severe` | 40 held-out calls |
|---|---|---|
| Resends only (always 1) | 13.2 / 8.8 / 1783 | 3.4 / 6.5 / 1393 |
| Mixes only (always 0.1) | 2.3 / 0.4 / 1923 | 2.4 / 6.2 / 1393 |
| **By the time left** | 1.2 / 0.5 / 1954 | 2.3 / 6.1 / 1405 |

The first two are `plan.Outlook.Tolerance` made constant, so no other code was needed.

**What failed.**

- **Redundancy fed congestion**, in our own first version. A queue made the next resend look too late, which called for parity,
  which lengthened the queue. On `link/severe` mixes took 166 of 500 kbit/s and the floor broke. Protection that may not be needed
  now gives way as our own queue grows, and the queue target shortens under loss.
- **Repairing at any cost.** After a cliff, 9 KB of resends for frames already past their deadline made a 1.1 s gap. Starting again
  from an acknowledged reference costs 1.2 KB there, so a window that has lost more than three frames' worth of the *present* link
  is given up.
- **A mix is as long as the longest symbol that it covers.** One frame at double cost doubled every mix for 200 ms. Under loss,
  pieces are now kept alike in size: on thin two-way links, 28% bad seconds became 17%.
- Giving up repair when the picture nears mush sounded right, and measured as nothing. Removed in 6697562.

**A wrong guess.** We expected to hear of a loss when the next packet arrived. At the floor that is 33 ms later, a third of a round trip.
An overdue packet is now taken for lost as far as that is likelier than a stall.

**Later.** A mix now covers as many frames as does most good, and severe loss has tolerances of its own: see [the floor](floor.md).
