# A stay's number, used again from another device, hid a join (CR3)

**Found by** an independent test of the core.

**Cause.** The roster tells stays apart by device and number. Webhooks have only the number, which the party chooses, so the second join had the first one's id.

**First fix.** A Hello with the number of its name's last stay, from another device, gets 400 while the roster keeps that slot. `TestAStaysNumberIsNotTakenAgainFromAnotherDevice` shows it. It cost nothing.

A party could still do it after another stay, or once its call had been empty for three minutes.

**Fix.** The id also has `returns`, which the cluster chooses. The roster remembers its last 1.5 million places or more by call, name and number (`roster/numbers.go`), and a number that is used again counts as a return, whatever the device or token.
That refuses nobody, and changes only what is proposed. `TestAStaysNumberThatIsUsedAgainCountsAsAReturn` fails without it.

**Cost.** About 35 MB of memory and 20 MB of each snapshot, once so many have joined. These are estimates.

**What is left** (`TestAStaysNumberIsKeptHoweverManyJoinAfterIt`, marked). That memory lasts a week at 2.5 joins a second, and eight minutes in a full fleet. It lacks the stays from before an upgrade or a loss of most disks.
By reading, two devices that join at once with one number can also both get `returns` 0, if the first has left before a lagging coordinator's proposal of the second is applied.

**What cannot replace it.** To put the device or the place's version in the id would give one event two ids across an upgrade, or when it is recovered from the store, which lacks both.
To derive the number from the date would turn away the SDK of `d32179ec`. To ask the store would make each join wait for a search of the sealed files.
