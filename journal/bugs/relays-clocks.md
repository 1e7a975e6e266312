# Relays whose dates were wrong made frames late (E7, M1)

**How it showed.** With one region's two relays 100 ms off, up to 100 frames played late, at up to 480 ms.

**Found by** the independent review of `a965b38`.

**Cause.** Parties took every relay's clock to be within 5 ms, and nothing checked that.

**Fix.** Each signed reply carries the relay's error: what `chronyd` or `ntpd` states to the kernel, plus how far the relay's clock is from the date. A party ignores a relay that states none, and still wants two to agree.
Such a relay says `untimed` in its entry, and `status`, the fleet page and `doctor` name it and say what to install. An operator who keeps the date right in another way can say so with `--clock-within`.
`up`, `demo`, the lab and the audit do, since only their own machine can reach them.

**Test.** `TestNothingPlaysLateWhateverTheRelaysClocksSay` is the first case. `TestStatusAndDoctorNameARelayThatVouchesForNoTime` runs the real commands; without the fix there is no such flag or sentence.

**Cost.** Two bits of the cookie's clock, which older SDKs misread. As measured when the fix was first tried: none where relays vouch. Where none does, the population has 8.17% avoidable bad seconds
for 7.50, `calls/satellite` 4.60% for 4.02, and a call across an ocean between two devices that do not know the time plays nothing, and says why.

**What failed.** Forgetting a reading that is contradicted did not help.

**Review.** By reading: a step of the date or a suspend widens the stated error within 50 ms, and one over 80 ms is sent as unknown. No real `chronyd` was tried.
A later, independent review attacked the replies themselves, and [made frames play over a second late](replayed-relay-clocks.md) with no key.

Another found that the promise had come to assume one false relay in a whole call, where it had allowed one for each party. The code needs no more than it did, since each party bounds true time by its own relays, so the old words are back.
