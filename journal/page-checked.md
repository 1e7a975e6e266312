# Slow devices, direct pages and the bundles, checked from outside

Somebody who wrote none of them read the code behind the manual, and then tried Chromium against `harborline up`, in a network namespace on a busy machine. Each figure is of one run.

## Mended

| What happened | Why the tests had missed it | Now |
|---|---|---|
| **A peer could learn the address of a native party with `direct: false`.** A party probes any relay that a peer names, and a modified peer can name itself. In the router's test world, 18 packets went there. | They looked only at the path that frames came by. | Such a relay is sent nothing until a coordinator or a relay names it. |
| **A slow page's sound was played past its deadline, and counted as in time.** After a stall of 900 ms, with 2 ms more work for each piece, sound was dated 654 ms too late, and 39 frames were played over 400 ms old. | Their backlog was read in no time. | A lag that shrinks is no gap: 12 ms, and no such frame. |
| The self-test said "no sound came through" for one token given twice, or tokens for two calls. | Only a good link was tried. | It blames the link. |

Ignoring a peer's relays altogether was rejected on paper: lists differ, and the peer must be told that its relay will not do. So the relay seems down, as it always has to a page, and the call moves. Such a party may therefore move a call that is under way. A stolen relay can still name a false one, but it has the address anyway.

## Open

- **PC1.** With all routes in a tunnel, a page's card had the bare network's address too. The manual had said that only the VPN's is shown, which holds for native parties. Leaving it off the card would not do, since the browser's checks leave by every network.
- **PC2.** Three elements of parties that had left were still playing after the call had ended and garbage was collected. Each starts again when it is paused, and its track never ends. To try: pause it in `release`, and release the parties when a call ends.
- The harness gives every page `keepPicture`, so only `busy.test.mjs` runs a page with the default. No test opens the bundled site in a browser.

## What held

- Removal on a direct path took under half a second, with the relays up, and stopped for 6 s. The removed page could reach no coordinator.
- A direct path that was cut cost 270 ms of sound. It came back after a reload, and not after one with `direct: false`. Three pages and a native party talked, by the relay.
- The bundled site: the call page, the example, `prefetch` and the self-test. The call page and the example of `2af154d0` ran on the new API, and its whole site met a new page. It was refused a token with `direct: false`.
- Microphones at 8, 44.1 and 96 kHz, disabled, taken away, suspended and stopped. Nothing was heard while muted.
- A hidden page was sent 250 kbit/s, and 2,500 again when shown. A busy one sent pictures again after 12 s, and took them after 21.
- With a pretended change of network, losing the old connections cost 200 ms of sound, and 375 on a busier machine.

**Not tried:** a real NAT, VPN or change of network; Firefox on a direct path, since it used a WebSocket in that namespace; WebKit; the examples; and `eager`, which was only read.
