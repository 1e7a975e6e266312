# A relay kept its old time after the date was stepped (K49)

**Known** from the work on relays' clocks.

**How it showed.** The relay vouched for no time until it was restarted, so calls over long distances froze.

**Cause.** Parties time frames by a relay's clock, so it may not jump, and it was read only at the start.

**Fix.** When chronyd or ntpd vouches for a date that is over 10 ms off, and over its own stated error, the relay drains for up to 3 s and starts again within its process. A busy one first waits for up to two minutes, at random, so that a fleet does not drain together.
Exiting would have ended a relay that has no service manager.

**Not for `--clock-within`.** A step shows that word to be false either before or after, and nothing says which. In one history the date was a second slow, and PTP has just set it. In another it was right, and a careless `date` has put it a second ahead.
The relay reads the same in both. To vouch for the new date is right in the first, and makes frames play late in the second. So it vouches for neither until a restart gives the operator's word again, or the step is undone.
That is a choice: a round trip to a node whose clock is vouched for would tell the two apart, and we did not build that.

**Cost.** A lone relay takes no new call for 3 s, and its calls see a restart.

**Test.** `TestARelayWhoseDateWasSteppedStartsAgainWithTheRightTime`, with a stand-in for the system's word. It has not been tried with a real chronyd.

**Review (HE7).** An independent test, with a mock of chronyd, saw gaps of 0.06 s with two relays and 0.5 s with one. A relay whose certificate had been moved failed to start again, and passed for drained, so `status` did not miss it.
It now tells the coordinators that it is full, and does not begin without its certificate. One restart in two with a page lost AF_XDP, probably since Linux had yet to free the queues, so it waits 0.2 s for that. No test shows that one.
