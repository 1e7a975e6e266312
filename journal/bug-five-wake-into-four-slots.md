# Sleepers who wake to a full call meet late, or lose each other again (Z8)

**How it showed.** In the play `doors`, seed 76377, at 065fd11. Three slept for 21 s while two more joined. They woke, heard each other, and two of them then did not for 2.1 to 2.8 s. One took 7.3 s to meet a newcomer.

**Cause.** There were five for four slots, and the coordinators were killed 0.4 s after the waking. By the record, one sleeper changed slots at once and was then refused by every relay.
Its peers met it again only when another sleeper, whose slot it had presumably been given, learnt 2.3 s later that the call was full.
In the three slow seeds that were traced, a party had accepted a sleeper that then changed slots or was refused, with no keys by which to say so. It kept that one's slot for the full 5 s.

**Test.** `TestSleepersWhoWakeToAFullCallMeetSoonAndKeepEachOther` is marked. Of 60 seeds, 4 have a gap of over 1.5 s and 19 take over 5 s to meet. At 7d8ade5 those were 4 and 10.

**What failed.** A woken party was made to decline a slot in which it still hears a peer, and to ask again. That gave 2 and 14, but in 12 seeds a party too many was refused, where otherwise it is in 1. It was undone.

**Still open.** All of it, and why more are slow than at 7d8ade5. Two fixes are left to try: a party that gives up a slot first tells its peers so, and one that is offered another's tells that one to ask the coordinators at once.
The same run failed C10's check 12 times, where a party played a sleeper and then its successor within 50 ms. No case of four at once was seen.
