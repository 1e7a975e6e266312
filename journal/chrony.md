# A relay's time under chrony's defaults

## The problem

A relay vouches for its clock with the error that the time daemon has told the kernel. An independent review ran chrony 4.3 with its defaults, and found the relay vouching for nothing 85% of the time.
chronyd updates the kernel's figure only when it polls, up to 1,024 s apart. The kernel adds 0.5 ms a second meanwhile, and the wire stops at 80 ms. Without `rtcsync` it never says that it is synchronised at all.
And a relay that started before chronyd's first step kept the wrong clock until it was restarted. With no time from relays, calls across an ocean play nothing.

## Options

| Option | Verdict |
|---|---|
| Ship `maxpoll 4` and `rtcsync` | Not the defaults, and public servers forbid polling so often. |
| Take the kernel's estimated error | It is an estimate, and the deadline needs a bound. |
| Run `chronyc` | A process every second, which the container does not have. |
| A library for chronyd's protocol | The one that we know of is part of a large module of time servers. We need three numbers from one reply. |
| **Ask chronyd on its loopback port** | Chosen. Its bound is the offset still to be corrected, half the root delay, and the root dispersion. |

Against a real chronyd 4.3 with a local source the reply gave 98 µs, as `chronyc tracking` did. It was not run for hours at a poll of 1,024 s. There the dispersion grows by the clock's skew, a few µs a second, where the kernel adds 500.

A chronyd that serves its own time (`local`) says that it is synchronised with no error. That reply is refused by its source's id.

Only a machine that has `/run/chrony` is asked, and only by relays. Where chronyd does not answer, the kernel's figure is used as before.

## The step at boot

The relay's clock dates cookies and stamps, so it cannot jump. So the relay waits, for at most 30 s, while a running chronyd has yet to set the date. Restarting a relay whose date has stepped was rejected: a step across the fleet would restart them all at once.
A later step still leaves it untimed, and `status` says to restart it.

## Falling back

A relay that was sized for the kernel's path and could not use it kept its capacity, which is over three times what it then carries. It now declares at most 150 calls for each core, where the benchmark has 154 to 216. With `--path portable` the operator's figure stands.
