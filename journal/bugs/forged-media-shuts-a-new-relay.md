# Forged media made a relay refuse new calls in its first second (U7)

**How it showed.** Three forged packets to a relay that had just started, and it refused a new call.

**Found** during the fixes or their review.

**Cause.** A relay that restarts keeps its seats for the calls that held them. It told a restart by media for seats that it did not hold, and has no key to check such media by.

**Fix.** No packet decides it. A relay leaves a file in its folder, and takes only failovers for a second if it finds one, or cannot leave one.

**Test.** `TestForgedMediaKeepsNoNewCallFromARelayThatHasJustStarted`, which is the first case, has lost its mark.
`TestTheCallsOfAFullRelayThatRestartsGetTheirSeatsBack` is new. Over 100 seeds a call lost its seat in none, and in 2 under the old rule, where a new call's Join could beat the first stray packet. With no rule it did in 19 of 20.
`TestARestartedRelayKeepsItsSeatsForItsCallsForOneSecondWhateverComes` replaces `…ButNotForAFlood`, which asked that unchecked media decide. It asks for the same refusal after 3 strays, and also after none or 100.

**Cost.** Every restart refuses new calls and moves for a second, even after a drain. A relay with a new folder keeps no seats.

**What failed.** Two signs that a stranger cannot forge came too late: two Joins that claim a failover lost a seat in 18 of the 100 seeds, and a cookie from before the start in 8.
The first form also said in its Pongs that it had no room, which kept calls from coming home for 4.5 s. `TestACallOverASatelliteReturnsAtOnceFromARelayThatIsTooFar` caught that.

**Review.** An independent review read the fix, and found no packet that bears on the rule. The new test is as strict, but for the admission after a flood, which was the bug's other side. That is now asked for a second later, under the flood.
