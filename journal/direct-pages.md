# Pages that go direct, and that change networks

**Problem.** A page always used a relay, so it died with the relays and took their detour. A change from Wi-Fi to 4G stopped it for a second or more.
We also found that a page did show its address: its whereabouts had the public one that a relay saw, like any party's. It no longer does, unless its token allows direct paths.

## Direct paths

A page cannot send to an address, so it needs a WebRTC connection to each other page. The choice was how `endpoint/route` should see that.

| Option | Verdict |
|---|---|
| A second network, with a lane of its own | It would be tried at every relay, found dead, and given a TLS lane. It is also the same access link, which the estimator would learn twice. |
| One stand-in address for all pages, with the receiver read from the header | Built first. The path opened, and no media arrived: a sender stamps direct media over the header's `to`. |
| **A stand-in address for each page:** 192.0.2.1, and a port that it draws | Chosen. The router challenges, proves and offers it as any direct path, and did not change by a line. |

JavaScript only keeps the connection open. Each page makes an offer, and makes up the other's answer from a card, as it does a relay's. So there is no offerer, and no glare.
Cards travel as invitations in the pair's channel, so they are sealed and no coordinator sees them. They are state, with a round that either side may raise. A page first says only that it is willing, so it gathers no address for a party that is not.
The relay's browser port answers plain STUN, within a rate.

`scripts/quality clean -direct -query codec=h264` puts both pages behind cone NATs. The relay is on the way there, so there is no delay to gain. In three calls of 44 s, **85% to 95% of all frames came directly,** against a target of 95%.
The path opens about 2.3 s after joining. The plan then takes from 1 to 14 s to move, since a direct leg is measured only by probes, and looks thinner than the relay's legs that are in use. In a call of minutes that is over 95%, if it stays, which was not measured.
With every relay stopped, sound went on (`links.test.mjs`).

Not done: Firefox and removal were not tried on a direct path; a page and a native party always use a relay; and a cap on data counts a direct path as IPv4.

## A change of network

`browser-handover.yaml` in the lab takes the Wi-Fi away, with 4G up for 3 s before. Its round trip is 50 ms. These are single calls on a busy machine, so the figures are rough.

| Longest gap, ms | Picture | Sound |
|---|--:|--:|
| Before | 830 | 950 |
| Now, two calls, each way | 430 to 550 | 590 to 680 |
| A NAT gives a new address: before | 610 to 740 | 770 to 870 |
| Now | 330 to 600 | 530 to 790 |

| Where it goes now, ms | |
|---|--:|
| Silence, until the link is doubted | about 150 |
| A new connection, until its ICE check is answered | 140 |
| DTLS, and the first envelope | 80 |
| A packet from the new address draws a Notice | 90 |
| Join and Admit, and media | 50, and the way |

The silence was 400 ms and up to two ticks of 100. A link is now doubted after three times its longest recent wait, from 120 to 400 ms, so a radio link that stalls is dialled no oftener than it was.
When the browser says that its kind of network has changed, a second link is opened ahead and kept for 10 s, which should save the second and third rows. **Only Chromium on Android and ChromeOS says so, and none was tried.**

**Sound misses 0.5 s.** Left to try: a connection that is made beforehand but has not gathered, for about 80 ms; and a Join at once on a new link, for 40 to 90.
An ICE restart would keep DTLS, but moves to a new port even when the old one was only stalled, and each such move costs a Join. It was not built.
