# A connection outlives its reason

**Problem.** Two faults of one kind were found from outside. Webhooks went to an old address for 157 s after their name had moved, and counted as delivered: a busy connection is never idle, so nothing looked the name up again.
And a party that was given one name for three coordinators had not joined after 40 s, because the first address took every connection while it was cut off from the other two.

**Every client, and what ends its connections now.**

| Client | Its name moves | Its server is of no use |
|---|---|---|
| Webhooks, the bucket | No request starts on a connection over 30 s old (`redial.Transport`). | The same. Webhooks also go round by another coordinator, as before. |
| A party, and so the gateway and the recorder | Each call looks up afresh. A call under way stays with the cluster that has it. | A 503 `unavailable`, or a Welcome that is `partial`, closes the connection if the name has another address in that family. |
| The commands | They are short. | As a party, by `client.detours`. |
| A relay | It looks the name up every 30 s, and dials again when that changes. | It reports to every address of a name. Before, only the first coordinator heard from it. |
| Coordinators to each other | The name is looked up every 30 s, and connections to an address that it has lost are closed. | Each name is one coordinator. |

**Why two mechanisms.** Age is simplest, and works behind a proxy, where we cannot see the address. It costs a handshake every 30 s.
Between coordinators that is too dear: a far link keeps up to 256 connections warm, and must go on while no name server answers. So those close only on an answer that leaves their address out.

**Why not leave on every 503.** With no majority, every party would make a handshake for each retry, just when the coordinators are weakest. So an address is tried once a minute at most, and `busy` moves nobody.

**A wrong guess.** The first mend waited for a 503. A coordinator that is cut off answers a Hello with 200 and `partial`, and the test on real nodes showed that.

**Not built.** The greeter could count a name's addresses as so many coordinators, and hedge between them. That changes how many a party thinks there are, and with it the majorities that removals rest on.
So one name still gives a party one coordinator at a time, and the manual still asks for the list. A browser chooses its own address.

**Tests.** `internal/proving/networks/moving_linux_test.go` runs real nodes with a hosts file that changes.
