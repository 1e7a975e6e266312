# Calls stayed on a relay that delivered everything too late (R7)

**How it showed.** In `scenarios/fleet/slow-relay.yaml` a region turns 150 ms slower, which puts long calls past the deadline. All 30 froze, for 2.9 s at the median, with a sound region 25 ms away.

**Found by** the independent review of `a965b38`.

**Cause.** Only silence, holes and probes started a flight, and probes are held back when feedback is late.

**Fix.** When all of a peer's sound has come too late for 100 ms, two rounds of Pings go out, which are never held. If a standby in another region overtakes the home, the call leaves.
A party that does not lead now shuns the whole region that it flees, as the leader does. It used to go to the slow relay next door.

**Test.** `TestCallsLeaveARelayThatDeliversEverythingTooLate`, which is the first case. Over three seeds, with feedback late and prompt, all 180 calls resumed in 0.93 to 1.11 s.

**Cost.** Six Pings at the start of a spell of late sound, at most every 2 s.

**What failed.** Going by the strikes that a slow Pong earns left one call in ten at over 1.5 s: a strike's allowance grows with the last round trip.

**Review.** By reading only: a spell costs two rounds of Pings, and a queue in an access link starts no flight. If both rounds are lost, the call waits for its probes, as it did before.
