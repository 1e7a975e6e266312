# A sleeper whose keys were forgotten never meets its peers again (Z8c)

**How it showed.** In an independent review, in virtual time. One of four slept, six others in turn took its slot and crashed, and the coordinators lost their disks. It woke, kept its place, and after 10 s neither heard nor was heard.

**Found by** an independent review.

**Cause.** A peer keeps the keys of four runs that are not in a slot, so it had dropped the sleeper's. The sleeper still holds its peers' runs as proven, and drops their new handshakes as replays.
A sleeper that is given a new grant starts a new run, and meets them.

**Fix.** A run that we have met, that has been silent for 5 s, and that greets us with a newer counter than any that we have had, is taken as a claimant of its own slot.
The old keys stay in use until its badge has come under new ones, so a forged greeting undoes nothing. Nor is that greeting a sign of life.
Only that pair shakes hands again. To have the sleeper start a new run would have broken off its talk with any peer that remembered it, so that was not built.

**Test.** `TestASleeperWhoseKeysWereForgottenMeetsItsPeersAgain` is the first case, and fails without the fix. `TestOldGreetingsBeginNoHandshakeWithASilentPeer` fails without the rule for counters.
On 16 more seeds, with and without direct paths and a removal, the sleeper had met all three within 1.2 s in 14, and in 2.8 and 4.9 s in the others. Peers greet a silent slot only now and then.

**Cost.** After 5 s of silence, two who do remember each other may shake hands again, if a greeting is the first packet to arrive. Of 48 groups cut off by loss for 12 s or more, none was shown a party leaving or joining. That was run before the rule for counters was added.

**What failed.** To wait until such greetings had been coming for 1 s. The 16 then took 2 to 5 s, and one had not met after 10 s.

**Review.** An independent review ran it on real processes, and found that [old packets delayed it](old-packets-delay-a-forgotten-sleeper.md), and that each new handshake [showed a muted peer as unmuted](state-forgotten-after-a-namesake.md). Both are mended.
Of 10 sleepers that were cut off instead, two took 6.9 and 9.9 s, and one more had not met after 9 s. Those were not run again.
