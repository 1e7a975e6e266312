# Readiness, status and the metrics said what was not so (EV3, CB5, NE2, NE7, SS7)

**Found by** independent tests of events, of the core, of networks and of bad input.

| | How it showed, and why | Fix |
|---|---|---|
| EV3 | `/readyz` passed though no backend key could sign. That was only a trouble. | It is part of the condition. |
| CB5 | Two coordinators whose clocks were hours apart refused every token, and were ready. Nothing had warned of the clock. | Clocks a minute apart are a trouble. Ten minutes, with nobody to outvote one, ended readiness, and [now four do](one-wrong-clock.md). At one minute, a balancer would drop nodes that still take most tokens. |
| NE2 | `status` passed for a region that refused every browser. It counted only calls. | Such a region is a trouble, by the rule that the relay admits by. |
| NE7 | Calls were offered a relay that answered no knock. Only the operator's list knew. | It is shunned in the table. It is not left out, since the fault may be a firewall in front of the coordinators. |
| SS7 | A month-old token could add years of bad seconds. | A token adds at most 24 hours of streams at once. A longer report is scaled down. What a party says that it saw cannot be checked. |
| | A loss was dated 1970-01-01, for a disk that had applied nothing. | It says "at any time". |

**Tests.** `TestARelayThatDoesNotAnswerAndKeysThatLetNobodyJoinAreTroubles`, `TestAWrongClockIsATroubleAndEndsReadinessOnceNobodyOutvotesIt`, `TestARegionThatRefusesEveryBrowserIsATrouble`,
`TestOneTokenCannotOutweighARegionInTheQualityMetrics` and `TestALossOnADiskThatHasAppliedNothingHasNoDate`. `TestStatusFailsWhileABrokenPartFailsAUserAndPassesOnceItIsMended` also breaks the keys and a relay's address.

**A relay's other ways.** Only its first address was tried, by UDP. So `status` passed while a firewall kept out every party with only TCP, only IPv6 or a browser. Each coordinator now tries those every 30 s, and four failures in a row are a trouble.
That shuns no relay. A browsers' port is tried only by TCP, since by UDP it answers only a session. The test is `TestABusyRelayIsInTroubleUntilEachOfItsWaysAnswers`.
An independent test (LX5) found that a firewall which refuses by ICMP, as firewalld does, went unnoticed: only resets and silence counted. Now every failure does but the coordinator's own: `TestEveryRefusalOfAFirewallCountsAndNoWantOfOurOwn`.

**Still open (R4c).** With under four calls, a limit outside the machine looks like bad networks, or liars, who could then close any quiet relay. `TestARelayWithThreeCallsNoticesThatItsOutputIsPoliced` is expected to fail.
