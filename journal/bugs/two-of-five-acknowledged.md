# Two coordinators of five could acknowledge a report (M6)

**How it showed.** Always, once a dead node's address led to a living one, as with stale DNS and a reused IP address.

**Found by** the independent review of `a965b38`.

**Cause.** Nothing checked who answered a Raft request, so the leader counted one node twice.

**Fix.** A request names its node, and any other refuses it.

**Test.** `TestANodeThatAnswersAtAnothersAddressIsNotCountedTwice`, which fails without the fix.

**Cost.** Two bytes in each request's URL. Coordinators from before cannot be mixed with these.

**Review.** The first fix let in a request that named nobody, for older nodes. That is gone. By reading, the other requests need no name: the survey checks the id in each answer,
only a leader takes a proposal, and any node's pages hold only what was committed. Two living processes with the same `--id` are still the operator's to prevent.
