# Calls did not slow down for a limit that their relay could not see (R4)

**How it showed.** Behind a firewall that passed 12,000 packets a second, 24 calls lost 30% for as long as they lasted, and their relay reported full health.

**Found by** the independent review of `a965b38`.

**Cause.** No counter on the machine shows such drops, and one sender cannot tell them from chance.

**Fix.** Twice a second the relay counts the holes in each party's counters, in the record that it keeps against replays (`relay/front.go`). If nine in ten of eight or more parties, of four or more calls, lose over 2.5% for 1.5 s, its health is at most 0.4.
Calls then slow down and look elsewhere, and nobody is refused. A limit passes as many packets however they slow down. So if fewer come and the loss stays, it is the calls' own networks', and is passed over for a few minutes.

**Test.** `TestWholeCallsSlowDownForALimitThatTheirRelayCannotSee`, the first case, has lost its mark: 3.5% is dropped, where 30% was.
`TestARelayIsCrowdedOnlyByLossThatAllShareAndThatFallsAsTheySlowDown` has the loss that must not count.

**Cost.** Where every party of a relay is on a lossy network, all slow down once for nothing. With 12% loss at both ends of 12 calls, that gave 0 to 3% bad seconds over 40 s in three seeds, against none in one before.
The relay reads up to seven words for each lane twice a second. No format changed.

**What failed.** The first form gave the calls 6 s to cure the loss, and cost those lossy calls 19% bad seconds. The second took the limit from the tick in which it began, and so too high, and gave up at once.

**Review.** An independent review read the holes of simulated calls on clean links: pairs, groups with some direct paths, and parties with two networks. Only a pair that tries a direct path had any: 4 to 6% for its first 4 s, as its counters are shared.
So four such calls that began together could make a quiet relay look crowded. Loss of 2.5 to 10% in a party's first 3,000 packets no longer counts, so a mild limit is seen that much later in new calls.
And two calls could feign it, by skipping counters. It now takes four, and annexes do not count. The case "trying direct paths" and `TestAFewCallsThatFeignLossCrowdNoRelay` fail without these.
Members who are nine in ten of a relay's senders can still feign loss, and a tenth can hide it. A stranger can do neither, as only signed packets are counted.
A counter that is skipped cannot be told from one that was dropped, nor a packet that was sent twice from one on a clean path, so both are [left to members](../../docs/security.md#what-is-left-to-a-party).

**What was left.** Neither a relay nor a call remembered the limit, so calls climbed or moved back into it. That has [since been mended](relay-forgets-its-limit.md).
On six further seeds, 12 calls lost 2 to 6% on average where the limit was 64 to 86% of their full rate, and 12 and 22% where it was close to what they send at the floor.
`scripts/swamp` with 12 whole calls dropped nothing 10 s after the heal in two of three runs, but two of the three lost a quarter again for a while. Without the fix, one run took 30 s to calm down.
Its relays declare 80 seats and can carry under five calls, so at full rate only an even split is calm.
