# A page was slow to connect, or silent about what it would not do

DE9 to DE12, found by an independent test of devices.

| Id | How it showed | Cause | Fix |
|---|---|---|---|
| DE9 | A call took 17 s to start where IPv4 worked one way only. | The relay greeted only the first address that sent a check. | Until it is answered, it greets two in turn, within the same allowance. |
| DE10 | A 4:4:4 picture was refused with no trouble. | The decoder closed without a word. | It raises `decoder_failed`, and the console says why. The report's cause is `unknown`, where it was the processor. |
| DE11 | A recorder's page was told that it may send. | It read only `may_send`. | `recorder` means none. |
| DE12 | With no UDP, Firefox resumed up to 45 s after a long outage. | It delays a WebSocket by more after each that fails. | It knocks by `fetch` first, unless the page's policy forbids that. |

**What failed (CL1).** An independent test found that cross-origin isolation blocks that request, so a call stayed cut off for a minute. Such a page does not knock, nor does one whose knock fails at a relay that it has just reached.

**Cost.** Where it is blocked otherwise before any relay was reached, only one redial in sixty does without it. Under a policy, `connect-src` needs the relays by `https` too.

**Tests.** `TestAnUnansweredGreetingGoesToEachAddressThatSentACheck`, `worker.test.mjs` and `features.test.mjs`.
