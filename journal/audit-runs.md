# Every run of the audit up to 833328a

[The promises](../docs/promises.md) say what is checked, and [the audit's entry](audit.md) how it came about.

## Every run since a965b38

There were 471 runs, of which 338 broke nothing. They are by eight reviews that wrote none of the fixes, but for T3c's: the first ran beside them, so an early run may show what a later commit mended. The second began at 7acb3ea, the third at 7d8ade5, the fourth at 324df1d, the fifth at 7347648, the sixth at 5e34a02, the seventh at 4196dc9, and the eighth at 38ea1fa.
Each is given as commit/seed, and numbers count breaches. Plays are those of `scripts/audit-hosts`, unless they name a program. Seeds were new, but for a few reruns of a case that had failed.
Up to 7acb3ea a run had two to five cores of a busy machine. From then on it had two or three, and at 7d8ade5 three or four runs shared eight. From 324df1d each had three, or five beside the soak, though simulations ran on them too, mostly at idle priority.
From 7347648 up to five runs shared eight cores, which were at times all busy. From 5e34a02 each again had three, or five beside the soak. At 4196dc9 it was four beside the soak, which simulations shared for the first ten minutes. From 38ea1fa each had two to five, which a run of CI shared, as at times did other plays and simulations.
Five more runs were stopped early to free their cores, and were not checked: one each of `fleet`, `handover`, `starved`, `phones` and `audit attack`.
*Away* is where one end hurried, was paused or had no link; *rejoined* is before two met, in a call that a name rejoined; and *sleeper* is where one held the name or a slot.

| Play | Runs that broke nothing | Runs that broke something |
|---|---|---|
| `audit attack` | bb03b71, 53d2871, 7d8ade5, f5bf0a8, 7347648, a667bba, a1b622b, bf83e6f, 38ea1fa | **324df1d** security: 1 ([the audit was too slow](bugs/audit-crowd-too-slow.md))<br>**5e34a02** it did not run to its end (the audit still spoke the pass from before M1c)<br>**4196dc9** security: 1 (it outlasted its honest calls by 26 s, while simulations shared its cores. No attack worked) |
| `audit faults` | 9eea075, 53d2871, 7d8ade5, 324df1d, 7347648, 5e34a02, 4196dc9, 38ea1fa |  |
| `audit peak` | 7acb3ea, 53d2871, 7d8ade5, 324df1d, 7347648, 5e34a02, 4196dc9, 38ea1fa |  |
| `audit removals` | 7d8ade5/75695, 7d8ade5/59755, 324df1d/81537, 7347648/128438, a667bba/104872, 5e34a02/230870, 4196dc9/367940, 38ea1fa/625269 | **c55f924/28478** failover: 7; failover, strictly: 4<br>**53d2871/59755** failover, strictly, while refused a seat: 2; failover, while refused a seat: 2 |
| `audit rough` | 53d2871/58122, 7d8ade5/75695, 5e34a02/230870, 77062e3/120552 | **c55f924/15875** failover: 3<br>**324df1d/81537** failover, strictly: 2<br>**7347648/120552** failover: 4; failover, strictly: 1 (T3d)<br>**9734d51/120552** failover, strictly, while refused a seat: 2; failover, while refused a seat: 1<br>**7347648/81537** failover, strictly: 1; failover, strictly, while refused a seat: 1; failover, while refused a seat: 4 (all to or from the party with only TCP)<br>**4196dc9/367940** failover, strictly: 1 (from the party with only TCP)<br>**38ea1fa/625269** failover: 1; failover, strictly: 1 (from the party with only TCP; the machine stalled 190 times) |
| `audit seats` | 6b59571, 7d8ade5, 7d8ade5, 065fd11, f5bf0a8, 7347648, a667bba, a1b622b, 4196dc9, 38ea1fa | **7d8ade5** it did not run to its end (the play's fault, in its first form)<br>**324df1d** security: 3 ([the audit was too slow](bugs/audit-crowd-too-slow.md))<br>**7347648 with tickets in turn** security: 2 (the trial sent so much that its own socket overflowed, by inference)<br>**7347648 with tickets in turn** security: 1 (C19: R16)<br>**5e34a02** it did not run to its end (the audit still spoke the pass from before M1c) |
| `audit soak` | 7d8ade5 |  |
| `audit soak 15m` | 293f248, 5e34a02, 4196dc9, 38ea1fa |  |
| `audit soak 20m` | 324df1d, 7347648 |  |
| `audit walled` | 7acb3ea, 53d2871, 7d8ade5, 324df1d, 7347648, 5e34a02, bf83e6f, 38ea1fa, 3d64000 | **4196dc9** accounted: 1 (L1); reconciled: 4 (L2); the machine stalled 54 times, for up to 271 ms |
| `audit-browsers lab` | 7347648/140277, a1b622b/230870, bf83e6f/367941, 3d64000/517981 |  |
| `audit-browsers pages` | 6107ad7, a667bba, 4ef59ca (annexes alone), a1b622b, bf83e6f, 3d64000 | **7347648** it did not run to its end (the play's fault, in its first form)<br>**7347648** B5: 1, and the control (the play's faults: [A13](bugs/audit-false-alarms.md))<br>**7347648** the control, run alone (the same)<br>**7347648** B4 (the play's fault: it expected no ledgers of sound) |
| `blackout` | 4b4f615/3547, 53d2871/53458, 7d8ade5/75695, f5bf0a8/81916, a667bba/105243, 5e34a02/230870, 4196dc9/367940 | **f5bf0a8/82554** B5 resumes within 1.5 s of a relay's return: 6 (the machine stalled 178 times, for up to 324 ms)<br>**7347648/111263** B5 (gap): 10 (the machine stalled for up to 424 ms)<br>**38ea1fa/625269** B5 resumes within 1.5 s of a relay's return: 7 (the machine stalled for 211 ms) |
| `calm` | 7acb3ea/8101, 53d2871/54494, 7d8ade5/75695, 98d9882/88574, a667bba/113782, 5e34a02/230870, 4196dc9/367940, 38ea1fa/625269 | **7347648/121592** B5 (gap): 1 (the machine stalled for 282 ms) |
| `chaos` | f768fa9/3360, 53d2871/60879, cffc4bb/81747, 7347648/131566, 5e34a02/230870, 4196dc9/367940, 3d64000/517981 | **8f2eab5/29982** C15 a party that stays is not said to have left: 1; G1 /v1/live omits who hung up: 268<br>**7d8ade5/75695** C6: 8 (the machine stalled for up to 155 ms) |
| `congestion` | 7d8ade5/75695, f5bf0a8/88746, 7347648/109612, 5e34a02/230870, 4196dc9/367940, 38ea1fa/625269 |  |
| `dates` | 65add39/9526, 53d2871/59824, 7d8ade5/75695, 98d9882/89526, 7347648/104562, 5e34a02/230870, 4196dc9/367940, 38ea1fa/625269 |  |
| `disks` | eeb071a/3159, 53d2871/57002, 7d8ade5/75695, 324df1d/83664, 7347648/109478, 6107ad7/122666, 5e34a02/230870, 4196dc9/367940, 38ea1fa/625269 | **65add39/7897** G1 /v1/live omits who hung up: 20 |
| `doors` | 6107ad7/108459, 5e34a02/230870, 4196dc9/367940 | **616d2ff/8980** B3 (away): 40; C17: 47<br>**bb03b71/12314** B3 (rejoined): 20; B3 (away): 18; B4 (away): 20; C10 C12 nobody is put out or turned away: 2; C15 a party that stays is not said to have left: 23; C17 (sleeper): 44; G1 /v1/live lists who is in a call: 3<br>**53d2871/53816** B3 (rejoined): 28; B3 (away): 14; B4 (away): 16; B5 (gap): 2; C17: 4; C17 (sleeper): 26; C9 messages arrive: 2<br>**7d8ade5/75695** B3 (rejoined): 40; B3 (away): 2; B5 (gap): 1; C17 (sleeper): 33<br>**6b59571/76120** B3 (rejoined): 36; C17 (sleeper): 30<br>**065fd11/76377** B3 (rejoined): 36; B3 (away): 14; B4 (away): 20; B5 (gap): 48; C17 (sleeper): 34 (on two cores, which stalled 296 times)<br>**065fd11/76377** B3 (rejoined): 40; B3 (away): 2; B5 (gap): 6; C10 no fifth party is heard: 12; C17 (sleeper): 4 (on five cores, which did not stall)<br>**cffc4bb/87115** B4 a call in which all lived reconciles in the store: 1; B5 (gap): 2; C10 no fifth party is heard: 17; C17 (sleeper): 2; S8 a leave pairs with a join: 1<br>**7347648/127030** B5 (gap): 7; C17 (sleeper): 8 (the machine stalled for up to 239 ms)<br>**77062e3/241903** B3 (away): 4; B4 (away): 6; C17 (sleeper): 2 (Z6b, in one call)<br>**3d64000/517981** B5 (gap): 1; C17 (sleeper): 3 (the machine stalled for up to 203 ms) |
| `evictions` | 293f248/21410, 53d2871/52202, 7d8ade5/75695, a667bba/106499, 5e34a02/230870, 77062e3/241903, 4196dc9/367940, 38ea1fa/625269 | **65add39/91** B4 a call in which all lived reconciles in the store: 1; C11 a removed token does not let it back: 1<br>**03bcb6c/89659** C11 a removed token does not let it back (the removal had not reached every coordinator): 1<br>**7347648/110137** C11 a removed token does not let it back (the removal had not reached every coordinator): 1<br>**6107ad7/115569** C11 a removed token does not let it back (the removal had not reached every coordinator): 1 |
| `five` | 65add39/6928, 53d2871/60942, 7d8ade5/75695, 324df1d/89901, 7347648/107221, 5e34a02/230870, 4196dc9/367940, 38ea1fa/625269 |  |
| `fleet` | 7acb3ea/8101, 53d2871/52427, 7d8ade5/75695, f5bf0a8/84620, 7347648/129886, 5e34a02/230870, 4196dc9/367940, 38ea1fa/625269 |  |
| `full` | eeb071a/4190, 7acb3ea/8101, 53d2871/56333, 7d8ade5/75695, f5bf0a8/83781, 54a892d/126475, 5e34a02/230870, 4196dc9/367940, 38ea1fa/625269 | **7347648/126475** B5 (fresh): 1; B5 (gap): 1; C6: 1 (T3e) |
| `gateways` | 53d2871/59441, 1d89f7b/61207, 7d8ade5/75695, 6b59571/76120, 03bcb6c/83584, 7347648/107308, 5e34a02/230870, 4196dc9/367940 | **8f2eab5/4369** X5 a tool is given each reference first: 17; X5 a tool is given nothing late (audio): 1; X5 a tool is given nothing late (video): 253; X5 a tool is given what was sent, in order, once: 8 (order and references: the audit's tool had let its own socket overflow)<br>**293f248/10626** X5 a tool is given nothing late (video): 239<br>**da95e72/999** X5 a tool is given nothing late (audio): 256; X5 a tool is given nothing late (video): 48<br>**38ea1fa/625269** X5 a tool is given nothing late (audio): 2 (under the flood, on busy cores) |
| `handover` | e2922cd/14960, 53d2871/57785, 7d8ade5/75695, f5bf0a8/81084, 7347648/105486, 5e34a02/230870, 4196dc9/367940, 38ea1fa/625269 |  |
| `hangups` |  | **9a43d01/8273** B3 (away): 42; B4 a call in which all lived reconciles in the store: 1; B4 (away): 94; C5 a confirmed account loses only frames that were owed: 6; C5 a reconciled call leaves out no played frame: 17<br>**0abb01a/8325** B3 (away): 50; B4 (away): 118; C20 no seat is held at rest: 1 (probably because the last party's deep queue was still emptying)<br>**53d2871/55985** B3 (away): 42; B4 (away): 116<br>**7d8ade5/75695** B3 (away): 38; B4 (away): 120<br>**03bcb6c/81118** B3 (away): 45; B4 (away): 130<br>**7347648/100033** B3 (away): 34; B4 (away): 102; C13 Hangup returns when the report is stored: 1; C20 no seat is held at rest: 1 (C13b, and the audit's own A13)<br>**6107ad7/105830** B3 (away): 42; B4 (away): 100<br>**4a1ab34/100033** B3 (away): 36; B4 (away): 102<br>**5e34a02/230870** B3 (away): 42; B4 (away): 94<br>**4196dc9/367940** B3 (away): 40; B4 a call in which all lived reconciles in the store: 1 (L3); B4 (away): 110<br>**3d64000/517981** B3 (away): 29; B4 (away): 84 |
| `harborline lab audit/browsers.yaml` | 7acb3ea/8102 |  |
| `keys` | 6b59571/76120, 1a8275f/80431, 7347648/118674, a667bba/123516, 5e34a02/230870, 77062e3/241903, 4196dc9/367940, 38ea1fa/625269 | **2e9509f/11410** X3: 19469<br>**0abb01a/24738** X3: 18996<br>**53d2871/52898** C11 a removal is acknowledged: 8 (a false alarm: nobody asks to remove a thief. The check is mended); X3: 19343<br>**7d8ade5/75695** X3: 20157 |
| `late` |  | **e2922cd/12895** B14 floor (udp): 24; B14 stall (udp): 18<br>**12a8243/28391** B14 floor (udp): 24; B14 stall (udp): 19<br>**53d2871/54168** B14 floor (udp): 24; B14 stall (udp): 21<br>**7d8ade5/75695** B14 floor (udp): 24; B14 stall (udp): 21<br>**f5bf0a8/87688** B14 floor (udp): 24; B14 stall (udp): 23<br>**7347648/121635** B14 floor (udp): 24; B14 stall (udp): 22<br>**5e34a02/230870** B14 floor (udp): 24; B14 stall (udp): 11<br>**4196dc9/367940** B14 floor (udp): 24; B14 stall (udp): 10<br>**38ea1fa/625269** B14 floor (udp): 24; B14 stall (udp): 12 |
| `latecomers` | 65add39/25218, eeb071a/3700, 53d2871/60330, 7d8ade5/75695, f5bf0a8/83977, 7347648/107357, 5e34a02/230870, 77062e3/241903, 4196dc9/367940, 3d64000/517981 |  |
| `leavers` | bc50242/30641, 53d2871/55723, 7d8ade5/75695, f5bf0a8/84874, 7347648/108106, 5e34a02/230870, 4196dc9/367940, 3d64000/517981 |  |
| `narrow` | cffc4bb/80369, 7347648/104120, 5e34a02/230870, 4196dc9/367940, 38ea1fa/625269 | **2e9509f/29072** B5 (fresh): 21; B5 (gap): 34; C6: 30<br>**53d2871/56273** B5 (fresh): 1; C6: 8<br>**1d89f7b/61207** B5 (fresh): 2; B5 (gap): 1; C6: 12<br>**7d8ade5/75695** B5 (fresh): 5; B5 (gap): 6; C6: 13 |
| `nodedates` | 13d2a17/60979, 13d2a17/61311, 6b59571/76120, 7d8ade5/75695, cffc4bb/89220, 7347648/100080, 5e34a02/230870, 4196dc9/367940, 38ea1fa/625269 | **65add39/22115** B11 G2 an error with a retry hint, never not found: 462; B12 B13 a stay's report is stored once: 1; B12 the report is stored or waits: 1; B3 (away): 8; B4 a call in which all lived reconciles in the store: 1; B4 (away): 8; C11 a removed token does not let it back: 2; S8 a leave pairs with a join: 5; S8 each hang-up is told: 9; S8 each join is told: 11; S8 each stored report is told: 255; S8 webhooks are signed and right: 277<br>**293f248/6254** B5 (gap): 6<br>**53d2871/60979** S8 each stored report is told: 251<br>**5e9458b/60979** B5 (gap): 14 (with a trial fix of Z7, and no webhook was lost)<br>**7d8ade5/75695** B5 (gap): 7 (the audit's own fault: A12) |
| `partial` | b154f16/9612, 53d2871/53994, 7d8ade5/75695, 98d9882 with T3c first mended/81427, 98d9882 with T3c mended/87160, 7347648/105085, 5e34a02/230870, 4196dc9/367940, 38ea1fa/625269 | **7acb3ea/8101** B5 (fresh): 2; B5 (gap): 64; C6: 10 (the machine stalled 822 times, but one picture stayed away for 25 s more: Z4)<br>**f5bf0a8/81427** B5 (fresh): 5; B5 (gap): 9; C6: 21 (T3c)<br>**f5bf0a8/87160** B5 (fresh): 2; B5 (gap): 8; C6: 15 (T3c) |
| `phones` | 8f2eab5/787, 53d2871/57512, 7d8ade5/75695, 98d9882/89909, 7347648/111334, 5e34a02/230870, 4196dc9/367940, 38ea1fa/625269 |  |
| `power` | 6b59571/76120, 7d8ade5/75695, 9cdb984/83381, 7347648/110717, 5e34a02/230870, 4196dc9/367940, 38ea1fa/625269 |  |
| `redials` | 8f2eab5/1846, 53d2871/60268, 7d8ade5/75695, f5bf0a8/86876, 7347648/130809, 5e34a02/230870, 77062e3/241903, 4196dc9/367940, 3d64000/517981 |  |
| `region` | 6b59571/76120, 7d8ade5/75695, f5bf0a8/84602, 7347648/111881, 5e34a02/230870, 4196dc9/367940, 38ea1fa/625269 |  |
| `relays` | c27cff6/20346, 53d2871/59057, 7d8ade5/75695, f5bf0a8/86947, 7347648/101249, 5e34a02/230870, bf83e6f/367940 | **4196dc9/367940** G1: 3; C20: 3 (the audit's fault: the binary was deleted while it ran, so three relays could not restart)<br>**38ea1fa/625269** B5 (gap): 25; C6: 5 (the machine stalled 380 times, for up to 374 ms) |
| `resize` | 65add39/7196, 53d2871/58774, 7d8ade5/75695, f5bf0a8/84093, 7347648/104439, 5e34a02/230870, 4196dc9/367940, 38ea1fa/625269, 20d9c25/830417 |  |
| `restore` | 65add39/15509, 53d2871/59763, 7d8ade5/75695, f5bf0a8/81609, 7347648/112549, 5e34a02/230870, 4196dc9/367940, 38ea1fa/625269, 20d9c25/830417 |  |
| `rolling` | bb03b71/27273, 53d2871/60051, 065fd11/75695, 324df1d/81537, 4a1ab34/127049, 5e34a02/230870, 4196dc9/367940, 38ea1fa/625269 | **616d2ff/87** C9 messages arrive: 3; C9 no message is skipped: 3<br>**7d8ade5/75695** C18 a drain causes no freeze: 2 (R9b)<br>**7347648/127049** C18 a drain causes no freeze: 8 (R9e) |
| `scripts/swamp` | 7d8ade5, 324df1d, 7347648, 5e34a02, 4196dc9, 4196dc9, 3d64000 | **38ea1fa** B15: 1.2% was dropped in the end, where 1% is allowed (on busy cores) |
| `sealing` | 53d2871/59622, 7d8ade5/75695, 9cdb984/88255, 7347648/117341, 5e34a02/230870, 4196dc9/367940, 38ea1fa/625269 | **65add39/22297** G1 /v1/live omits who hung up: 9 |
| `severe` |  | **7ea18de/19890** B14 floor (tcp): 16; B14 floor (udp): 13; B14 stall (tcp): 14; B14 stall (udp): 7<br>**53d2871/53371** B14 floor (tcp): 16; B14 floor (udp): 16; B14 stall (tcp): 15; B14 stall (udp): 5<br>**7d8ade5/75695** B14 floor (tcp): 16; B14 floor (udp): 27; B14 stall (tcp): 16; B14 stall (udp): 9<br>**324df1d/81537** B14 floor (tcp): 16; B14 floor (udp): 18; B14 stall (tcp): 6; B14 stall (udp): 6<br>**7347648/112662** B14 floor (tcp): 16; B14 floor (udp): 16; B14 stall (tcp): 12; B14 stall (udp): 7<br>**5e34a02/230870** B14 floor (tcp): 16; B14 floor (udp): 19; B14 stall (tcp): 6; B14 stall (udp): 5<br>**4196dc9/367940** B14 floor (tcp): 16; B14 floor (udp): 19; B14 stall (tcp): 6; B14 stall (udp): 9<br>**38ea1fa/625269** B14 floor (tcp): 16; B14 floor (udp): 17; B14 stall (tcp): 7; B14 stall (udp): 3 |
| `severetcp` |  | **12a8243/11634** B14 floor (tcp): 32; B14 floor (tcp, wide): 11; B14 stall (tcp): 21; B14 stall (tcp, wide): 4<br>**53d2871/54845** B14 floor (tcp): 32; B14 stall (tcp): 30<br>**7d8ade5/75695** B14 floor (tcp): 32; B14 floor (tcp, wide): 6; B14 stall (tcp): 27<br>**324df1d/81537** B14 floor (tcp): 32; B14 stall (tcp): 8<br>**7347648/121179** B14 floor (tcp): 32; B14 stall (tcp): 17<br>**5e34a02/230870** B14 floor (tcp): 32; B14 stall (tcp): 12<br>**4196dc9/367940** B14 floor (tcp): 32; B14 stall (tcp): 6<br>**38ea1fa/625269** B14 floor (tcp): 32; B14 stall (tcp): 24<br>**4196dc9/625269** B14 floor (tcp): 32; B14 stall (tcp): 11 (side by side with the next)<br>**38ea1fa/625269** B14 floor (tcp): 32; B14 stall (tcp): 16 |
| `shaper` |  | **e2922cd/28012** B14 floor (udp): 41; B14 stall (udp): 20<br>**12a8243/30773** B14 floor (udp): 27; B14 stall (udp): 7<br>**53d2871/54028** B14 floor (udp): 29; B14 stall (udp): 9<br>**7d8ade5/75695** B14 floor (udp): 26; B14 stall (udp): 12<br>**324df1d/81537** B14 floor (udp): 7; B14 stall (udp): 1<br>**7347648/100897** B14 floor (udp): 15; B14 stall (udp): 8<br>**5e34a02/230870** B14 floor (udp): 8; B14 stall (udp): 4<br>**4196dc9/367940** B14 floor (udp): 8; B14 stall (udp): 6<br>**38ea1fa/625269** B14 floor (udp): 10; B14 stall (udp): 4 |
| `split` | 0abb01a/24738, 53d2871/55657, 7d8ade5/75695, f5bf0a8/80987, 7347648/127799, 5e34a02/230870, 77062e3/241903, 4196dc9/367940, 38ea1fa/625269 | **616d2ff/10473** G1 /v1/live lists who is in a call: 6<br>**65add39/23438** G1 /v1/live lists who is in a call: 6<br>**293f248/109** G1 /v1/live lists who is in a call: 6 |
| `starved` | 53d2871/53769, 7d8ade5/75695, 98d9882/81990, 7347648/120579, 5e34a02/230870, 4196dc9/367940, 38ea1fa/625269 | **9a43d01/12820** C15 a state arrives: 1 (a false alarm: the next state had been set. The check is mended) |
| `steps` | 7d8ade5/75695, 98d9882/89498, 7347648/108577, 5e34a02/230870, 4196dc9/367940, 38ea1fa/625269 | **7d8ade5/75695** B5 (gap): 22 (with the old `build-dated`, on purpose: A12)<br>**98d9882/89498** the play did not run to its end (the script built no dated programs for this play alone, which is mended) |
| `store` | 616d2ff/3549, 53d2871/59270, 7d8ade5/75695, 324df1d/80550, 7347648/103982, 5e34a02/230870, 4196dc9/367940, 38ea1fa/625269 |  |
| `tcp` | 9eea075/3678, 53d2871/58114, 324df1d/81537, 6107ad7/103159, 4196dc9/367940 | **7acb3ea/8101** B5 (fresh): 1; B5 (gap): 25; C6: 15 (the machine stalled 412 times)<br>**7d8ade5/75695** C6: 1<br>**7347648/127631** B5 (gap): 28; C6: 20 (T3d; the machine stalled 147 times, for up to 318 ms)<br>**5e34a02/230870** C6: 1<br>**38ea1fa/625269** B5 (gap): 15; C6: 13 (T3; the machine stalled 140 times, but not during 22 of these) |
| `tcploss` | 7ea18de/22594, cffc4bb/82282, 7347648/117627, 5e34a02/230870, 4196dc9/367940 | **53d2871/58212** C6: 1<br>**7d8ade5/75695** C6: 1<br>**38ea1fa/625269** B5 (fresh): 1; B5 (gap): 1; C6: 5 (the machine stalled during all but one) |

## What was checked

**The last whole check was of 38ea1fa and 3d64000,** each with a new seed. 3d64000 has the last fixes of the ledgers, and no other change of code. It had `hangups`, `doors`, `redials`, `latecomers`, `leavers`, `chaos`, `walled` and `scripts/audit-browsers`.
One change came after it, 20d9c25, which checks a sealed file's digest. An independent review ran `restore` and `resize` on that.
38ea1fa had the other 33 plays, all of `scripts/audit` with a soak of 15 minutes, and `scripts/swamp`. Of those 51 runs, 38 broke nothing, and [the rest are below](#what-is-still-broken). Four more compared these commits with 4196dc9.
No frame was doubled, out of order or altered, no confirmed count was wrong, no acknowledged report was lost, nobody got in, and nobody was wrongly put out. None was late at `Frame.At`, but a flooded gateway passed on two late.
L1, L2 and L3 did not show. The machine was busy throughout, so the runs say less about failover than earlier ones. The frozen `check.py` did not read these records.
Later commits have only their own tests, unless a run above names them.

The check of 4196dc9 had all 39 plays, all of `scripts/audit` with a soak of 15 minutes, and `scripts/swamp`. Of those 48 runs, 39 broke nothing, five met only [known issues](#what-is-still-broken), and two were spoiled by the audit.
`walled` and `hangups` found three bugs in the ledgers that were not listed, L1 to L3, and each was then repeated in virtual time. [L1](bugs/ledger-starts-one-way-late.md) and [L3](bugs/ledgers-written-twice-after-a-move.md) are mended, and [L2](bugs/newcomer-misses-a-hang-up.md) in part.
At bf83e6f, on quiet cores, `scripts/audit-browsers`, the two spoiled plays and `walled` broke nothing. That was before any fix of the three, which `walled` meets only by chance.
No frame was late, doubled, out of order or altered, no acknowledged report was lost, nobody got in, and nobody was wrongly put out.
On the busy cores, 11 frames that were in time at `Frame.At` were up to 486 ms old once `Read` had returned.

The check of 5e34a02 had the same plays. Of its 48 runs, 40 broke nothing, and six met [known issues](#what-is-still-broken).
The other two, `attack` and `seats`, still spoke the pass from before M1c. With the audit mended they broke nothing at a1b622b, and nor did `scripts/audit-browsers`.
No frame was late, doubled, out of order or altered, no confirmed count was wrong, no acknowledged report was lost, nobody got in, and nobody was wrongly put out. It found no new bug, but longer stops of F5 than had been listed.

The check of 7347648 had 49 runs, of which 36 broke nothing. The browsers' own tests passed there: 45 of the page, four in the lab, and two of the gateway, one of them with GStreamer.
It found four bugs that were not listed: [T3d](bugs/group-starves-a-party-on-tcp.md), [T3e](bugs/refused-move-bars-a-failover.md), [R9e](bugs/long-sleeper-thins-the-picture.md) and [C13b](bugs/hangup-overstays-its-report.md).
Each has been mended, and did not show when its play was rerun with the same seed. A further run found [R16](bugs/stopped-with-a-packet-in-hand.md), and reading this page against the frozen list found [E4c](bugs/sleeper-misses-messages.md).
The check of 324df1d found [T3c](bugs/group-returns-to-a-cut-relay.md), which a fix had brought in, and [two more](bugs/offered-a-place-and-never-came.md).
The check of 7d8ade5 found [R9b](bugs/drain-with-a-sleeper.md), and [three more](bugs/what-was-admitted.md) that were admitted but not listed.
That of 53d2871 found two bugs that fixes had brought in, both mended: [Z4](bugs/stutter-taken-for-a-shaper.md) and [Z7](bugs/wrong-date-loses-webhooks.md).

Every row of the list has a check. `check.py` names most by their ids, and these are the rest:

| Rows | Checked by |
|---|---|
| B9, C8, C19; C10 with forged places | `audit seats`. C8's order of priorities is in `audit attack`. |
| X1, X2, X4 | `audit attack` |
| X5 | `gateways`, `phones` and `scripts/audit-browsers` |
| B15 | `region`, with 14 calls, and `scripts/swamp`, with 480 thin ones. Not at the brief's size. |
| B16 | `congestion`. The limits are the audit's own: from 3 s after a link narrows, at most 5% of packets overflow, and at most 2 points more where they are protected. The most seen was 0.8%. |
| B18, C2, C14, C16 | As C18 in `rolling`; B1 to B3 in `calm`, `dates` and `chaos`; B12; and B17 and C17 in `handover` and `tcp` |
| S1, S9, S10, S11 | As B10 and C11, in `store` and `power`; `nodedates`; `restore`; and `power` and `evictions` |

Not covered: annexes and watches in any browser but Chromium; a disk that tears its writes; the kernel's own date; and most coordinators' clocks being wrong.

The records were also read by `check.py` as it was when the list was frozen. That found nothing more, except where it does not know a play: five coordinators, stolen keys,
what a restore rightly forgets, webhooks that are refused for a wrong date and come again, and a removal that is answered with 202.
The project's copy would let pass: a gap in a removed party's media from the first try of a slow `DELETE`; messages to a name that rejoined, until the two have met;
and a 401 from a coordinator with a wrong date.

### Before a965b38

A sixth independent review began at 4d3213d and ended at e8a4e3e. It found [a way in and lost messages](audit.md#the-sixth-review), mended them, and ran the plays again after each mend.
Every run is counted here. Most had a virtual machine of eight cores to themselves.

| Run | Times, and the last commit | Calls | Frames played | Reports acknowledged | Broken |
|---|---|---|---|---|---|
| `rough`: relays and coordinators killed, paused and cut; a region lost; wiped, old and two bad disks; a failing bucket; parties that sleep, or crash and rejoin | 12, e8a4e3e | 360 | 2,617,266 | 204,832 | **failover**, and **reconciled** in 4 calls |
| The same with `-sham`, which spares the relays | 12, e8a4e3e | 360 | 2,643,128 | 204,834 | failover; reconciled in 1 call; one lost message, since mended |
| `removals`: 12 parties put out while coordinators fail; all try to come back | 8, e8a4e3e | 48 | 275,935 | 12,920 | **failover**; the slowest removal took 1.3 s |
| The same with `-sham` | 4, f32debf | 24 | 140,020 | 6,463 | nothing |
| [10 virtual machines](../audit/README.md#on-separate-machines): power loss, partitions, pauses, wiped and old disks | 4, e8a4e3e | 184 | 1,112,535 | 120,462 | nothing, in 255 failovers |
| The same, sparing the relays | 1, 09e25a5 | 46 | 278,990 | 30,115 | nothing |
| The same machines, crowded: full relays, two bad disks, crashed parties and stepped clocks | 3, e8a4e3e | 138 | 785,695 | 90,329 | **failover**: gaps, though none of 129 failovers was late |
| `faults`: much the same harm as `rough`, on clean links | 5, e8a4e3e | 180 | 1,529,238 | 85,444 | nothing |
| `walled`: parties with only TLS | 5, e8a4e3e | 130 | 1,005,919 | 11,825 | nothing |
| `peak`: a relay and the leader die in a burst of reports | 5, e8a4e3e | 40 | 457,508 | 137,601 | nothing |
| `attack`: 31 attacks, of over a million packets and requests | 6, e8a4e3e | 96 | 707,969 | 22,767 | no attack worked, and no call was harmed |
| `soak`: 30 minutes at 4d3213d, and then 15 | 2, f32debf | 415 | 1,966,268 | 55,370 | nothing in the first; **no leak** in the second, by one goroutine |
| `harborline lab audit/browsers.yaml --browsers`, with Chromium and Firefox at either end, and a group of three browsers and a native party | 12, e8a4e3e | 12 | 127,580 | | nothing, by the project's checker and by `audit check-lab`; the slowest failover took 785 ms |

In `rough` and `removals` a party's link changes every few seconds: 700 to 6,000 kbit/s up, 1 to 5% loss, 15 to 40 ms each way, and for one party only TCP.
Coordinators are 120 ms apart with 2% loss, seal into a bucket and send webhooks. Four of the six relays forward in the kernel. In `rough` thin calls keep them about 75% full,
some parties mute, and some calls have only voice. Thin calls are load only: their frames are not checked. The seeds were 8201 to 8206.

The simulator ran at 4d3213d and, with the same results, on the last commit, with the project's checker and `--seed 81030001`, which nobody had tuned on. `--faults 200`, `--jams 150`, `--satellites 60`, `--groups 60`, and 20 seeds each of
`scenarios/floor` and `audit/open` broke nothing but what is below. Nor did `--chaos 500`, `--cliffs 200` and `--population 300 --relay-faults`.

**Not covered:** a soak on the last commit; a real S3 service; a bad coordinator being replaced for good; the webhooks of joins and leaves, beyond their signatures; large fleets.
A browser's frames are read from the page's own record, and no browser crashed and rejoined. The relays on virtual machines attached the kernel's path, but what share it forwarded was not measured.

## What is still broken

**These promises do not always hold.** The README's [known issues](../docs/known-issues.md) list every open bug, and each has a test that is expected to fail.
This is what the last whole check met, at 38ea1fa and 3d64000. It did not meet the others, most of which need a case that no play makes.

| Promise | What happened | Issue |
|---|---|---|
| B3, B4 | In `hangups`, 29 streams had frames with no verdict, and 84 had ledgers that did not reconcile, where an end slept, hurried or had no link. | E8b, Z3 |
| X5 | A gateway that was flooded with offers, on busy cores, stood still for up to 0.74 s at a time. Twice the first frame of sound after that was late: 432 and 482 ms old. | By inference, it lost its CPU after `Read`. No test shows it. |
| B14 | With only TCP, all 48 streams missed the floor at a link's fall, and 31 stalled, for up to 4.6 s. At 4196dc9 it was 12. Side by side, `severetcp` had 16 stalls against that commit's 11, but 400 simulated streams gave the same figures at both. | A4, T4 |
| B14 | With UDP, 17 of 48 missed it and 3 stalled, for up to 1.1 s. Behind a shaper 10 and 4 did, for up to 1.9 s. With late feedback all 24 missed it and 12 stalled, for up to 5.9 s. | [F5](floor-figures.md) |
| B5, C6 | In `tcp`, a group sent its party with only TCP and 2% loss next to no picture for 7 to 8 s after each of three failovers, while the sound played. The machine did not stall then. | T3. It looks like [T3d](bugs/group-starves-a-party-on-tcp.md), but 60 simulated calls did not repeat it. |
| B5 | In `tcp`, the machine's stalls moved a group onto a relay just before that went deaf. Two of the four stayed there for 3 s. In `tcploss`, one failover was steady only after 1.8 s. | T3. Not traced. |
| B5, C6, C17 | The other breaches in `relays`, `blackout`, `tcp`, `tcploss`, `rough` and `doors` each came while the machine stalled, for 0.1 to 0.4 s at a time. The longest gap was 3.7 s, and the slowest to be steady took 6 s. | Not traced |
| B15 | In `scripts/swamp` the fleet recovered, but still dropped 1.2% of its packets in the end, on busy cores. Side by side on quieter cores, 3d64000 and 4196dc9 both ended at 0.0%. | Not traced |

The check of 4196dc9 met the same floors and hang-ups, one late failover of a party with only TCP, and three bugs in the ledgers. L1 and L3 are mended. L2 is open where nobody tells of the newcomer within 1.5 s.

The check of 5e34a02 met the same floors and hang-ups, with stalls of up to 6.7 s, and these.

| Promise | What happened | Issue |
|---|---|---|
| C6 | In `tcp`, one of 516 failovers was steady only after 1.8 s. A group's sender with only TCP and 2% loss was heard again in time, but then had a hole of 0.55 s. | T3 |
| B3, B4, C17 | In a further run of `doors`, at 77062e3, one call had two parties of one name, after every coordinator had restarted while one slept. The other two each heard only one of them, and all were told `Apart`. One end of a stream there stayed unconfirmed, in a hang-up of 6 s. | Z6b, E8b |

The check of 7347648 met these too. They have not shown since, on other seeds, except T3. That does not prove them gone.

| Promise | What happened | Issue |
|---|---|---|
| C11 | A coordinator that was cut off accepted a removed token, once. The `DELETE` had said 202, and no frame played. | A11 |
| B5, C6 | In `rough`, a party with only TCP was unsteady after a failover, and seats were refused after a region's loss. | T3. The refusals are not traced. Seed 120552 broke nothing at 77062e3. |
| B5, C17 | In `doors`, seven pictures stood still for 1.6 to 6.4 s in calls with sleepers, and eight took 5.2 to 8.2 s to begin. The machine stalled for up to 239 ms. | [Z8](bugs/five-wake-into-four-slots.md), since mended but for Z8b; Z1b |
| B5 | Twelve gaps in `blackout`, `calm` and `rough`, of up to 4.7 s, came while the machine stalled for 0.2 to 0.4 s at a time. | Not traced |

A fifth party in `doors` and a seat left in `hangups` were [false alarms](bugs/audit-false-alarms.md).
Two kinds of stall were [the audit's own doing](bugs/audit-blamed-the-product.md): when every relay died at once, and when a relay's date stepped.

[The results](results-to-833328a.md#promises-that-are-still-broken) have larger counts from the simulator, and [`audit/open/`](../audit/open) has scenarios.

## The handshake and keys: an independent review

A review that wrote none of it read the handshake, the group keys, slots, removal, tokens, relays' identities, the limits, the web ports and the
call page, and attacked them in the endpoint's virtual-time world. It found no way to open a recording, to speak as another party, to repeat a nonce,
or to make one key do another's job. Those four are from reading. Each finding below that names a test failed it first.

| Harm | Finding | |
|---|---|---|
| High | **A removed party could stay in a direct call.** A summons's id could be worked out, and a Notice forged ahead of time made the peer ignore the real one. | Mended: `TestARemovalsSummonsCannotBeAnsweredInAdvance` |
| High, if call names are reused | **A token that was used outlives its expiry by a day.** A party that fell silent came back, its token expired, and heard the next two to use the name. They saw it arrive. | [Mended](slots.md#a-token-that-has-expired): `TestAnExpiredTokenDoesNotMeetTheNextCallers`, and the two tests after it |
| Medium | One address could stop a relay's browsers with about 14 Mbit/s of ICE checks: each took 51 µs of the worker that forwards. | Mended: `TestStrangersOpenSessionsOnlySoFast` |
| Medium | A removed party could greet the others directly, and fill their order of relays with false ones. | Mended: `TestARemovedPartyCannotLeadTheOthersAstray` |
| Medium | The handshake's prefix was not authenticated. One copy with an altered run id left a pair with keys and no media. | Mended: `TestOneAlteredByteInAHandshakeCostsOnlyThatPacket` |
| Low | Old media, replayed by another lane, made a dead party seem alive, which also kept its token in use. | Mended: `TestAReplayByAnotherLaneIsNoSignOfLife` |

Two attacks failed: taking over a token by answering the roll in advance, and hiding a removal behind a list of false relays. The second was later found to work on other seeds, and is [mended](slots.md#the-set-up-that-took-136-s).
Three more were seen by reading, and have been mended. [A later review](security-reviews.md) checked these mends and that of the expired token, and found and mended six more ways in. The sixth audit tried those six. Five hold; the mend of earlier places did not, and [has been replaced](slots.md#whoever-is-talking-stays).

- A party that heard no relay for a minute missed a removal: `TestAPartyThatHeardNoRelayForOverAMinuteLearnsOfARemoval`. So did one whose relay heard no coordinator: `TestARemovalThatNoRelayPassesOnTakesTwoSeconds`.
- A relay did not bound the rate of an address's TLS and WebSocket handshakes: `TestOneAddressGetsHandshakesOnlySoFast`.
- The call page left its token in the address bar and the tab's history: the reload in `page.test.mjs`.

These are **open**:

- What [a party or a former party can still do](../docs/security.md#what-is-left-to-a-party), until it is removed or the call is ended.
- A browser's own list of visited pages may keep the link as it was opened. The page also keeps the token in its tab's session storage, for a reload.

The review also checked each fault test that was replaced or cut down. Three had become less strict, and were tightened: new keys beside a relay's own, the mirror's
old request, and the drops after which the stamp tests start a call again. They still do so after a packet that was dropped for being late.
