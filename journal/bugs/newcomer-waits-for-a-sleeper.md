# A newcomer waits 5.5 s for the name or slot of a party that sleeps (Z1)

**How it showed.** In the play `doors`, at every run: two dialled a call whose parties had all been silent for 7 s, and met after about 5.5 s.

**Found by** the outside check, with real processes.

**Cause.** Nobody who was awake could say how long the sleepers had been silent, so the 5 s were counted from when the newcomer asked.

**Fix.** Every party probes relays every 2 s, so they know. A summons for a roll asks each which of the call's slots it has not heard for 7 s. If every relay that has lately reported says so, the roll takes 1 s.
A relay that has just started, was stopped, or has ceased to report holds it up until that is 5 s ago. So one that lies can shorten nothing while another hears the party.

**Test.** `TestANameThatHasLongBeenSilentIsFreeAtOnce` failed, and passes. `TestTheRelaysFreeNoNameBeforeFiveSecondsOfSilence` guards the other side. The endpoint's test world now passes on the relays' answers, as the relay's process does.
In a rerun of `doors`, seed 53816, the check for this failed 10 times where it had failed 26. The six that it printed were streams to or from a sleeper, and no newcomer's wait.

**Cost.** A relay keeps four times for each call that probes it, under one lock. That was not measured. A summons and a relay's report each gain a field.

**Review.** An independent review read the relays' and the desks' parts, also for a desk that has just restarted, and found no way to end a party that talks by them. It ran no attack on them.

**Two more waits (Z1b).** A relay held a roll up for 14 s after its death and 7 s after its start. But it can have heard nobody since, so 5 s are enough, and half a second for the report that never came.
A newcomer that dials 2, 3 and 4 s after a death now waits 4.2, 3.3 and 2.0 s, where it waited 5.2 (`TestARelayThatHasDiedOrStartedHoldsUpANameForOnlyFiveSeconds`).

And relays tell silence by slot, so one who was given the sleeper's slot by mistake hid it for 7 s, though it was moved on at once. That may be the wait of 5.7 s in `doors`, seed 76377, whose record was not read again.
A relay now overlooks a slot that was heard for under a second, and a coordinator makes up for that by wanting 7 s since its own last news (`TestOneWhoPassesThroughASleepersSlotDoesNotHideItsSilence`, which failed).
A relay keeps four more times for each call.

A second independent review killed one of two relays under one or two parties that reached no coordinator, and had a thief dial up to 7 s later. In 120 random cases none was let in within 4.5 s, heard anything, or ended the holder.

**Still open.** The wait is whole for one who dials within 2 s of a relay's death or start. `TestANameThatHasLongBeenSilentIsFreeAtOnceThoughARelayHasDied` is marked.
The holder may have reached that relay alone, and no coordinator, until it died. All who are left have then seen just what they see of a sleeper, so they must wait for 5 s from the death, which they can place only to within half a second.
The one way round is for each relay to list, in every report, every call that it hears. By arithmetic that is 48 kB for a full relay, and 23 MB/s for 80, to save half a second past the limit. It was not built.
