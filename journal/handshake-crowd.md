# A crowd of handshakes

## The problem

When a relay restarts, all its browsers shake hands with it at once. An independent review found that past about 1,000 the relay never recovered: hardly any call got in, and those already there lost a tenth or more of their packets.

A relay kept 1,024 sessions that had sent nothing authentic, and a new one ended the oldest. The ended browser's next check opened a session, which ended another. A browser that has answered one ClientHello does not answer a second, so each of those was lost for good.

## What was built

A check is answered at once, which costs no state but a place in a queue, and tells the page that the relay is there. A pacer then begins handshakes.

- Each step is charged: 1 ms of a core to send a ClientHello, 0.25 ms to read an answer, and 1 ms more once the answer's signature has been verified. Only a browser that saw our ClientHello can sign it, so forged addresses never cost the last.
- Answers go before new greetings, so the work in hand is one round trip's worth.
- The room for unfinished handshakes is one second of greetings. So none is displaced within a second, whatever arrives.

## Figures

`harborline bench relay --browsers 100 --cold`, with the flags below and `--binary` for the old relay. Old and paced ran in turn on an idle machine of 32 cores. The host took the CPUs away for 24 to 110 s in all during the first run of each.

| | `833328a` | Paced | And read with no lock |
|---|---|---|---|
| `--cores 1 --calls 40 --surge 600`: admitted | 8, 1, 1 | 326, 600, 600, in 3.3 to 3.6 s | |
| The 40 calls' loss | 21, 17, 13% | 11, 0, 0% | |
| `--cores 8 --calls 200 --surge 1500`, 3,500 browsers: admitted | 0; twice the set-up itself failed | 1,481, 1,500, 1,493, in 2.0 to 2.1 s | 1,500 in 1.2 to 1.3 s, three times |
| The 200 calls' loss | 13% | 9, 5, 8% | 0 |

The last column is from a busy machine. On the idle one, at `7287aae9`, all 1,500 were admitted in 1.75, 1.21 and 1.39 s, and **the 200 calls lost 0.3, 0 and 0.2%.**
Their p99 during the crowd is still 28 to 290 ms, where 5 is wanted. Part of that is probably the collector, as each browser holds 110 kB of DTLS that it no longer needs.

## Wrong guesses

- **That pacing was enough.** On eight cores the calls still lost 5 to 9%, with the cores mostly idle. We suspected the one socket that all handshakes are written to. A block profile gave that 0.3 s, and the sessions' read-write lock 5.0 s: each check took it to write, and every packet waited behind that. Packets now find their session with no lock.
- **That newest-first would carry browsers through a forged flood.** With 1,430 forged checks a second on one core, only 3 to 9 of 20 browsers that checked in step got in before the flood ended. Those that have checked twice now go first, and all 20 do.

## Not built

| Option | Why not |
|---|---|
| The review's trial: one handshake every 2 ms, and later checks left unanswered | Forged checks take the turns, and a page cannot tell a queue from a dead relay. |
| Prove the address by a check of our own, which the browser answers with an error | It would end the last weakness: a forger who repeats each check, at over 1,000 names a second for each core, leaves browsers only a share of the turns, and the rest fall back to WebSocket. A relay of four cores greets all that it lets in, so it has no such weakness. It needs trying in every browser. |
