# Dialling again cut off a hang-up

CA4, found by an independent test of the SDK. A `Join` within a second of `Hangup` left most ledgers unconfirmed, and lost the last messages. A device's new stay replaces its old one at once, and the peers then close that one's mailbox.

The new stay now waits, for at most 5 s, while the same party is hanging up on the same device. A lock on a file in the outbox says so, or in a browser a Web Lock.
A first try kept that in memory, and failed the independent test's script, which redials from a new process.
The second went by the file's date, and an independent test of the fix found PA1: a kill during a hang-up then held every redial of the next minute, and a redial that waited was falsely told `Blocked`. That clock now starts after the wait.
Making the coordinators wait was not chosen: the new Hello can overtake the one that says `Leaving`, and the rule is in `Apply`, which must not change in a rolling upgrade.

**Cost.** Such a redial takes about a second longer, and 5 s if a peer cannot be reached.

**Tests.** `TestDiallingAgainLetsAHangupFinish`, `TestAHangupThatWasKilledHoldsUpNoRedial`, and the last of `features.test.mjs`.
