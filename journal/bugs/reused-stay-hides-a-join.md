# A stay's number, used again from another device, hid a join (CR3)

**Found by** an independent test of the core.

**Cause.** The roster tells stays apart by device and number. Webhooks have only the number, which the party chooses, so the second join had the first one's id.

**Fix, in part.** A Hello with the number of its name's last stay, from another device, gets 400 while the roster keeps that slot. `TestAStaysNumberIsNotTakenAgainFromAnotherDevice` shows it. It cost nothing.

**What is left.** A party can still do it on purpose, after another stay or once its call has been empty for three minutes (`TestAStaysNumberIsNotTakenAgainOnceItsCallIsForgotten`, marked).
To put the device in the id would give one event two ids across an upgrade, or when it is recovered from the store, which lacks the device. To refuse every number ever used needs the store at each join. Neither was built.
The id lacks the token's date too, so even the store would have to search a name's sealed files. The roster could remember each number for an hour, at 300 MB more, but a party would only wait that out.
A reuser whose first stay has filed, with the same token, is put out at once.
