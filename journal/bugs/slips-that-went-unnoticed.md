# Slips in keys, addresses and queries went unnoticed (PR7, PR8, SS11, OU8, K67)

**Found by** independent tests of the operator's procedures, of bad input, and of other people's software. K67 was known.

| | How it showed, and why | Fix |
|---|---|---|
| PR7 | A far replacement never joined, as a stranger at its old address won every race with the dial by name, which was then given up. | That dial goes on, and its address is kept. |
| PR8 | `status` passed with no key that may sign, or with coordinators whose fleet keys differ. Nothing looked. | Both are troubles. `/readyz` still passes, so that parties go on hearing that their key is revoked. |
| SS11 | A filter that did not parse was dropped, and everyone was listed. | Such a query gets 400, on every route. |
| OU8 | `bearer` in small letters was taken for no token. | Any case will do. |
| K67 | `/fleet` sent an operator's token by plain HTTP. | It does so only to localhost. [The port itself](doors-and-plain-ports.md) came later. No test runs that page. |

**Cost.** A peer that is over 250 ms away may be dialled twice.

**Tests.** `TestAFarPeerIsReachedThoughAStrangerHasItsLastAddress`, `TestARelayThatDoesNotAnswerAndKeysThatLetNobodyJoinAreTroubles`,
`TestARelayThatDrainedAndLeftIsNoTroubleButDifferentSecretsAre` and `TestAQueryThatDoesNotParseIsRefusedAndBearerMayBeInAnyCase`.
