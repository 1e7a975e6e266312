# Late failovers in calls that pile troubles together (T3)

**How it showed.** `sweep --chaos 1000` had 82 calls with a late failover, as many as before [the first attempt](bug-tests-pass-by-luck.md).

**Cause.** We traced about 80 of them, frame by frame, beside the bytes that the sender wrote by class and the true queue of each link.

| Cause | Fix | Test, which fails without it |
|---|---|---|
| A deaf sender copies its media to the standbys. It addressed every copy to every receiver, so in a group a thin downlink got all three layers. | A copy goes only to those whom the packet is for. | `TestADeafSendersCopiesDoNotFloodAThinReceiver` |
| A TLS lane opened its other connections only after 30 kB, so the first second at a new relay hung on one. And a standby's lane passed that mark with probes alone, was refused for having no seat, and never asked again. | Only Media counts, 2 kB is enough, and a refused connection is tried again while media flows. | `TestAStandbysLaneSpreadsOnceItHasASeat` |
| The simulator's own fault: its relay woke from a pause and forwarded all that had waited. The real one drops what is over 300 ms old. | The simulated driver does so too, for UDP. | `TestARelayThatWakesDoesNotFloodTheCallsThatLeftIt` |

**Test.** `TestABusyLaneSpreadsOverSeveralConnectionsUnlessTheRelayIsOld` now sends packets of type Media, and is otherwise as it was.
