# Which reads of the roster may be stale

A coordinator reads its own copy, which may be behind or cut off. Several bugs took what such a copy lacked not to exist (K18, K52, ST5, CB2). So we went through every read that concludes something from absence.

## Those that catch up first

| Read | Concludes |
|---|---|
| `listLive`, `getLive`, `untold` | Nobody else is in the call, or untold; the key is not revoked |
| `uncopiedStays` | No stay is missing. If it cannot catch up, the call is `partial`. |
| `hadPlace` | The stay never had a place. It reads the roster before the store, as stays move that way. |
| `tellFiled` | The stay's leave was never told |
| `tellForgotten` | A key has gone |
| `backup` | No other webhook waits |
| `settle` | A disk was never handed in. **Mended here:** one that had been paused could store a gap that had closed. |
| `hasRoomFor` | A removal puts nobody out. **Mended here:** a party that had just joined could get 429. |

The two mends are from reading, and have no test of their own.

## Those that only the leader makes

The judge, `copyStays`, checkpoints and the webhooks' lanes run only once all earlier terms are applied. What they propose is committed in that term or not at all, and a stale checkpoint only widens a gap.
Events are given up only by `giveUp`, which sends `events.lost` once that is committed.

## Those that may be stale

| Read | If it is |
|---|---|
| `endStays` | The leader ends the stay as it follows the store. |
| `addRemovals`, `recoverEvents`, a desk's proposals | Something is proposed twice, or in vain. `Apply` decides. |
| `salvage.without` | A leave stays `unsure`. |
| `excludes`, `Defers`, `HasRoom`, `Unready` | The answer is 503, and is asked for again. |
| `lapsed` | The party gets only removals until its next Hello. |
| `ofFormerKeys` | It also needs a place that our secret did not make. |
| A Welcome, a watch or a relay's page that lacks a removal | They are woken or summoned as it is applied. A Welcome says `partial` if no leader is heard. |
| `relist` | A Join is proposed in vain, or is missed until the next Hello. |
| `placeless` | It speaks only of grants that it has applied, and only while it hears a leader. A peer is put out after 10 s of that. |
| `others` | It names nobody until it has the party's own join. |

## Windows that remain

- A coordinator with an old `backends.pem` takes a revoked key's report until it applies the revocation, and its `DELETE` too if it still takes itself to be ready.
- One that was cut off for longer than a removal is kept can propose the removed stay's return as it reconnects.
- `checkRoom` answers 403, and not 503, if it cannot learn whether a stay past its token's 6.5 MB had a place.
- `NextReturns` misses a number that was used while its copy lagged (CR3).

## An upgrade

Three real coordinators of `d32179ec` were upgraded one at a time, and one was taken back and forward again, under 1,749 stays that hung up, filed, were removed or had their calls ended.
After each step all three gave the same live calls, seats, sums of removals and refusals. Every join and leave came, with its true reason, and no `events.lost` did.

After the later changes to the desk, clusters of three and of five were upgraded, taken back and upgraded again, one node at a time, under 1,166 and 1,575 such stays.
Two real calls lasted throughout, one of them between an old and a new SDK, and both reconciled. Some parties were listed again on a peer's word. The copies agreed after every step. The relays stayed at `d32179ec`.
