# A way that half worked hid one that did

NE4, NE5, NE8 and NE9, found by an independent test of a party's networks, and DE1, by one of the clients. Each party had a network that worked, and got no call or filed no report.

| Id | What was taken for proof | Now |
|---|---|---|
| NE4 | A TCP connection, which a portal or a broken proxy gives first. Only a foreign certificate cast doubt on it. | A way whose handshake failed, or is a second overdue, yields to any other. `Blocked` says that it works only after a handshake. |
| NE5 | A first coordinator on loopback, or at 0.0.0.0, meant that the whole cluster was local. | Other networks are left out only while every known server is local, relays too. An answer of 0.0.0.0 is no answer. |
| NE8, DE1 | Any IPv4 address meant that NAT64 was not needed. | NAT64 is tried once IPv4 has failed or been silent for 250 ms, wherever IPv6 has a route. |
| NE9 | A second network's first address was the one to use. | The system is asked which it would use. |

**What was not done.** Racing whole handshakes would double them at a coordinator that is slow because of a crowd. Widening the old rule, a pause of 2 s before a doubted way, would have slowed a party with only one way after any refused handshake. So a doubted way connects at once, and its connection is held in reserve.

**Cost.** Behind a silent portal a report takes about 3 s. A doubted way to a coordinator waits about 2 s if another way neither connects nor fails.
At first so did one to a relay, and an independent test of the fix found failovers of 2 to 4 s to a relay that had lately hung (PA6). A lane now does the handshake of a doubted way within the race: `TestARelayThatOnceHungDoesNotWaitForAWayThatNeverAnswers`.
That alone left gaps of 4.8 s, since a refusal by a restarting relay waited for the silent way to time out. It is now tried again meanwhile: `TestAServerThatIsRestartingIsTriedAgainWhileAnotherWayHangs`.

**Test.** `TestNothingThatHalfWorksHidesAWayThatDoes` pairs each with a good network, and wants the call and its report. Eleven of its 14 cases fail without the fix; the others have the good network first.
