# Refused reports kept good ones in the outbox

ST10, found by an independent test of the store. With eight reports that were refused but kept, and one coordinator down, `Flush` sent no others.

A letter is given up only once every address has refused it, so each of those held one of the eight slots for as long as the call lasted.
A letter now frees its slot at its first final refusal, and goes on asking the rest. Giving up on a majority's refusal would not do: a letter keeps its cluster's old addresses, which may be most of its list.
The cost is that each refused letter retries a dead coordinator every 5 s. The page's outbox has no slots.

`TestRefusedReportsHoldUpNoOthersWhileACoordinatorIsDown` shows it.
