# A newcomer waits 5.5 s for the name or slot of a party that sleeps (Z1)

**How it showed.** In the play `doors`, at every run: two dialled a call whose parties had all been silent for 7 s, and met after about 5.5 s.

**Cause.** Nobody who was awake could say how long the sleepers had been silent, so the 5 s were counted from when the newcomer asked.

**Fix.** Every party probes relays every 2 s, so they know. A summons for a roll asks each which of the call's slots it has not heard for 7 s. If every relay that has lately reported says so, the roll takes 1 s.
A relay that has just started, was stopped, or has ceased to report leaves it at 5 s. So one that lies can shorten nothing while another hears the party.

**Test.** `TestANameThatHasLongBeenSilentIsFreeAtOnce` failed, and passes. `TestTheRelaysFreeNoNameBeforeFiveSecondsOfSilence` guards the other side. The endpoint's test world now passes on the relays' answers, as the relay's process does.
In a rerun of `doors`, seed 53816, the check for this failed 10 times where it had failed 26. The six that it printed were streams to or from a sleeper, and no newcomer's wait.

**Cost.** A relay keeps four times for each call that probes it, under one lock. That was not measured. A summons and a relay's report each gain a field.

**Review.** An independent review read the relays' and the desks' parts, also for a desk that has just restarted, and found no way to end a party that talks by them. It ran no attack on them.

**Still open.** Z1b, with `TestANameThatHasLongBeenSilentIsFreeAtOnceThoughARelayHasDied` marked. For 14 s after a relay has died, and 7 s after one has started, the wait is as it was, since that relay may have heard the party last.
In `doors`, seed 76377, one newcomer waited 5.7 s though no relay had died or started. That was not traced. Relays tell silence by slot, so another who is given the sleeper's slot would hide it.
