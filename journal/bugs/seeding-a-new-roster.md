# A restore with many removals crashed every coordinator, or flooded the relays (ST1, SS1, ST9, SS5)

**Found by** independent tests of the store and of load.

**How it showed.** After a restore with 200,000 removals, every coordinator panicked at each start (ST1). With 100,000, each relay was sent 1.5 MB twice a second, and joins took 20 s (ST9).
With 3,000 endings in each of 35 reused names, one sweep held up all calls for 6 s (SS5).

**Cause.** A new roster is given the store's removals a thousand to an entry. The desk looked each one up again to announce it, though the same entry might have folded it away.
The roster doubts every call at that time, so each ending was summoned for a minute, with no bound. And a call's list was copied for each removal that was added or dropped.

**Fix.** A change carries its removal. Of the calls that are only doubted, the desk summons the latest 1,024 that a relay has heard, and the latest 128 of the rest, which may be direct.
The other calls that a relay hears are recalled in their turn, as before. A call's list grows in place, and is rebuilt once in a sweep.
The roster still folds in the middle of an entry: to fold between entries would make its state differ from an earlier release's on the same log.

**Cost.** In a new roster's first six minutes, a party that it has yet to hear from may learn of a removal only at its recall, if over 1,024 such calls are ended within 2 s. It is `partial` meanwhile.

**Test.** `desk/seeding_test.go` has one for each.
