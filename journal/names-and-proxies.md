# Names and proxies

**Problem.** Names were asked for by the default route, afresh for each connection, so a dead Wi-Fi blocked a working 4G: no call, or no report.
`Join` asked once, for 2 s. No connection went through a proxy. Whatever failed, the user read "nobody else is here yet".

**Choice.** Every dial is a race of races, in which each way has a head start of 250 ms: networks; then the proxy and the straight way; then the system's
answer, the last good addresses and the network's own answer; then addresses. An ordinary network wins each at once, and sends nothing more.

| An independent review's rig, frames of 450 | Before | After |
|---|---|---|
| Wi-Fi is dead | no call | 426 (441 by address) |
| Wi-Fi dies | no report | 448, and filed |
| Names take 3 s, on a device's first call | | 356 |

| What each part gains: ms to a first picture, one run each | |
|---|---|
| The first name server is dead, and a network asks them in turn, for 1 s each | 1,550 |
| It asks them all at once | 550 |
| All are dead, and the last call's addresses serve | 318 |
| Nothing passes but tinyproxy, with a login | 714 to 782 |

On an ordinary network the median of 15 went from 84 to 82 ms by name (which takes 20 ms), and from 51 to 50 ms by address.
With the roster too, a simulated first picture on a clean link is [up to 21 ms later](greeting-one-coordinator.md) than at `833328a`.

**Why the proxy is raced.** The last release ignored `HTTPS_PROXY`, and many proxies allow only port 443. Obeying it alone would have ended calls that worked.

**Wrong guesses.**

- I took a TCP connection for success. A sign-in page, or a proxy that opens TLS, connects first and would win every race. The handshake's outcome now goes back
  to the dialler, which holds such a way back for 2 s, and keeps an address only once the cluster has answered there.
- I let look-ups outlive their call. They would have gone on calling a C program's binder after it had freed its context.

**Seen, and left.** Where UDP reaches a coordinator but no relay, TLS is tried only after 4 s, since the lane counts as having worked.
