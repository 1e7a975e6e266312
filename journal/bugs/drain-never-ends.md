# A drain never ended while a party was alone (R9)

**How it showed.** A party that waited for its peer, or had lost it, ignored `Draining` in 12 of 12 cases.

**Found by** the independent review of `a965b38`.

**Cause.** The home changed only for a call that had a path through it.

**Fix.** A party that is alone at a relay that drains leaves it, once another has answered and has room (`drainsAway`).

**Test.** `route/drain_test.go`, which is the first case.

**Cost.** None was seen.

**Review.** By reading, and in 200 drawn fleets, many with drains: no call was dropped.
A later, independent review turned the drains of three relays on and off at random around a party that waited alone, often all three at once, and then left one open. In 60 runs it left the others within 20 s, and met its peer within 1.5 s.
