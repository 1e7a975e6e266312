# A full door gave no hint, and the metrics port gave too much (K41, K67, K69, PG21)

**Known** from load tests and reviews. An independent test of the pages found PG21, and one of bad input the open folders.

| | How it showed, and why | Fix | Test |
|---|---|---|---|
| K41 | At a full door everyone waited in the kernel's queue, untold. | A sixteenth of the places are a porch. A native party there is turned away before any key is made, which is a hint. Others are served. | `TestAFullDoorTellsAPartyWhenToComeBackAndServesEveryoneElse` |
| K67 | The metrics port sent reports to other machines in the clear. | It refuses them, unless a tunnel or a proxy gave TLS. | `TestTheMetricsPortSendsNoReportAcrossTheNetworkInTheClear` |
| K69 | 128 idle connections kept every probe from a metrics port. | The address with most loses its oldest. | `TestIdleConnectionsKeepNoProbeFromAMetricsPort` |
| PG21 | `up` had no `/fleet`. | It opens one metrics port, and prints the address. | `TestUpPrintsCommandsThatMakeACallAndThenStopsEveryNode` |
| | A data folder that was made beforehand showed the reports to every user. | The databases' folders are closed to others. | `TestADataFolderThatWasMadeOpenShowsNothingToOtherUsers` |

## The porch

`scripts/throng 0.03 --calls 100 --rate 4 --length 10s --herd 2500 --herd-at 1s --duration 4s`, with five coordinators and the load on three cores of a shared machine. Every run is listed.

| | All are in, s | Slowest report, s | Failed connections |
|---|---|---|---|
| No change | 20.6, 16.0, 12.6, 19.6, 16.0 | 9.7, 7.3, 8.3, 8.3, 8.1 | 519, 178, 63, 540, 295 |
| Silent connections left to the kernel, by `TCP_DEFER_ACCEPT` | 28.0, 16.1 | 10.3, 11.1 | 743, 195 |
| That, and a porch beyond the limit | 25.1, 14.7 | 9.7, 7.3 | 145, 2 |
| A porch beyond the limit | 18.2, 10.1 | 8.5, 4.9 | 161, 0 |
| **A porch within it** | 12.4, 14.7, 16.0 | 7.0, 6.8, 7.6 | 20, 100, 73 |

We had expected most from `TCP_DEFER_ACCEPT`, and it gave nothing. Unlike [an earlier try](../coordinators-at-scale.md), the porch closes no slow client.

**Cost.** The median party got in 0.5 to 1.8 s later. A door of under 256 has no porch.

## Connections that say nothing (K41)

They could fill the porch too, and then everyone waited in the kernel's queue for 5 s, untold. A full porch now closes the oldest that has for a second sent neither a ClientHello nor a request.
`TestAPorchFullOfSilentConnectionsKeepsNoOperatorWaiting` has lost its mark. One that begins a handshake and stalls keeps its 5 s, since a slow client does just the same. The herd of 30,000 was not run again.

**What that broke (CF4).** An independent test of the core had 300 silent connections come again as they were closed, at a door of 256. None then grew 5 s old, so no party could clear the porch, and all were turned away for as long as that lasted.
If a full porch is closing silent ones and has turned every party away for 5 s, then for 10 s a party displaces the oldest of them, while they are over a quarter of the door.
`TestSilentConnectionsThatComeAgainAsTheyAreClosedKeepNoPartyOut` fails without that. In the tester's case six parties got in after 5 to 10 s.

At first it did not wait for those 5 s, and all six got in at once. But a herd's connections are silent too. In two runs each of the herd above, on a busy machine, failed connections rose from 5,800 and 8,100 to 16,000 and 30,800,
and the slowest report from 7.5 and 9.1 s to 11.0 and 14.2 s. With the wait, later, they were 3,400 and 10,200, and 6.4 and 8.1 s.

## Connections that keep asking (CX4)

An independent test of the core filled every door, all but its porch, with connections that showed a token each second. None was ever idle for 5 s, and the porch turned away only parties. So no call started, ended calls went on, and `status` passed.
Between its requests, a connection that has been open for 10 s now makes way for a party in the porch. Only a party does that, or the crowd would keep itself young. Ten seconds of turning every party away are a trouble.
The test is `TestConnectionsThatKeepAskingKeepNoPartyOutForLongOrUnnoticed`.

## A porch full of them (RF2)

An independent test of the clients saw `status` call two working coordinators unreachable. With 275 such connections at doors of 256, it did so in 10 runs of 15.
They filled the porch too, so nobody more was accepted, and no party got as far as displacing one.

A full porch now closes one that is past its tenure every 20 s / `max-connections`. Any faster and the crowd would keep itself young. It does so only while they are over a quarter of the door, so that a herd of pages closes no relay's connection.
`status` then passed 15 times of 15, in 0.2 s. `TestAPorchFullOfConnectionsThatKeepAskingLetsOthersInAndPartiesToo` fails without it.
For the first 10 s of such a crowd, or if it is far larger than the door, newcomers still wait in the kernel's queue, and `status` rightly says that it could not get through.

## Pages of many origins (K69)

The gateway cannot check a token without dialling, so it rationed pages by origin, and all of them together. Subdomains and ports cost nothing, so one site could use up the common share, and push an honest page's dial out.
Pages are now rationed by registered domain, a site's first four offers draw on a share of their own, and the dial that is given up is of the site that has most. It now takes 2,400 domains, whose offers nothing but a dial could tell from an honest one.
`TestPagesOfManyOriginsKeepNoOtherPageOut` has lost its mark, and `TestAPageCannotTakeThePlaceOfAnotherSitesThatIsDialling` is new. The list of public suffixes makes the program about 0.2 MB larger.

The gateway has no TLS. It listens on loopback unless it is told otherwise, which a container needs.

**Parties that come seldom wait each time (UF3, open).** An independent test of CF4's fix sent a party every 24 s behind a silent crowd: 7 of 12 waited over 5 s, and the worst 29 s. Before that fix none got in.
By reading, `besieged` lapses after 10 s though the crowd is still there. No mend was tried, and there is no test.
