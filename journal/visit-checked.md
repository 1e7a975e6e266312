# Extra places, moves and telephones, checked from outside

Somebody who wrote none of them read the code behind the manual, and then tried real processes on loopback, with `2af154d0` beside them and a scripted trunk.

## Mended

| What happened | Why the tests had missed it | Now |
|---|---|---|
| **A new call's sound went to an earlier patient.** The gateway was killed and started again, the trunk went on sending for the call that nobody had hung up, and the next call got the same media port. The earlier call got 150 packets of 150. With 100 calls on the default 1,000 ports, that is one new call in ten until the trunk gives up. | Plain RTP followed the first port that spoke from the trunk's address. The test's stranger had another address. | The port in the SDP wins, and the earlier call gets none. `e319cdf0` |
| **A move that was refused left the party on neither device.** The old one was replaced first, and the new one then told `full` or `older_party`. | Every move was within one kind of place. | The old one stays unless there is room. `4c7cff4c` |
| A leg failed, and its telephone rang on, once the trunk had sent 11 responses. | The library's limit is not in its documents, and baresip rings once. | It waits for the whole minute. `f42f775c` |

The first has a price. A far end whose SDP has its public address, and whose NAT changes the port, now hears nothing by plain RTP. Nothing tells it from a stray call. SRTP has its key, and follows any source.

## Open

- **TL1.** A NAT is still followed, so a stray call is taken for one if it comes from the trunk's SIP address and the SDP names another. And a stray from the SDP's address is heard, though not answered. Both end at the far end's first packet from its stated port. This was found by reading.
- **TL2.** A trunk that answers as our CANCEL crosses, and refuses that with 481, gets no ACK and no BYE. With a 200 for the CANCEL, it got both.
- **TL3.** The library cannot cancel an INVITE that has had no response. So with a silent trunk, a deleted leg kept its line for 28 s more, and stopping the gateway took 20 s.
- A dialled telephone with `takes_over` puts the old device out before it rings. That follows from joining first, and the manual now says so. This was found by reading.

## What held

- Eight parties in one call. A ninth, a copied token and two kinds of old client were each refused in the right words, and a fresh token moved its party.
- A cluster of `2af154d0` was upgraded node by node under two calls. The old parties lost 1 frame of sound in 3,000. A telephone's token and a move were refused until the last coordinator, and the token then waited for the relay.
- A removal by a backend's key took 16 ms at most after each step, and with one coordinator down. The check for a majority's key cost nothing there.
- SIPp made 1,000 calls at 100 a second against 50 lines. 500 were answered, no socket was left, and the next 50 all got in.
- Six bad requests each got a 400 that says why. 10,500 fuzzed pairs of packets did not crash the decoders.
- The existing tests that these features changed are as strict as before. `TestNoBareReplyIsLongerThanTheShortestRequestThatParses` now has the longer Pong.

## Not tried

A carrier, a real NAT, pages and phones, several cells, a squeezed relay, a lost roster during a move, and the gateway's delay and CPU.
