# The cell as a package

`coordinator.server` did everything: it used its one roster in 127 places, and the policy for a Hello was 115 lines of an HTTP handler. `3a649e53` only moves that code.

| Package | Holds |
|---|---|
| `coordinator/cell` | One roster, its Raft group, its lock and clock, the holds, the watches by UDP, and `Greet`. It knows a request only as a `Line` of five methods, so a datagram could be one. |
| `coordinator/relays` | The fleet's table, with its own lock. A registrar is given one. |
| `coordinator/admission` | [The queue](overload.md), which is the process's and no cell's |
| `coordinator` | Listeners, tokens, routes, and all that joins the roster to the store: `recovery.go`, `stays.go`, `remove.go`, `forgetting.go`, `resize.go` |

The last row was a choice. Those files need the store and the webhooks as much as the roster. Moving them would have made `cell` the old server under another name.
They reach the roster through `With`, `Read`, `Commit` and `CatchUp`. `With` hands out the registrar itself, which is the widest part of the API.

## For cells

A coordinator is a member of one cell, and passes on the requests of the others. So nothing here needs two `Cell`s in a process.

1. **Find the home in `greet`,** after the token is read and before `watch` or `Greet`. `passOn` is there already, for a sick disk. Watches must be passed on too, or a removal is missed.
2. **A request that is passed on skips every limit,** since `guard` trusts a coordinator. It must take its turn where it arrives, and again at its home, with its own rank and `waited_ms` and its client's address.
   Today it is ranked at both, but as the passing coordinator's address. `come_back_ms` goes back unchanged.
3. **Proofs of removals need no change.** They go by relays, which hear every cell, and their keys derive from the one secret. "Cut off" must become one for each cell.
4. `relays.Table` is dated by one registrar's clock, and is cleared when that steps. Give it a clock of its own if two cells ever share a process.

## For a calm call that costs nothing

A calm party has a check-in each five minutes, and a watch each 20 s at three coordinators by UDP, or by a held connection if it is a page. The watches exist only because silence from a relay proves nothing.

[A proof](removal-proofs.md) says that there has been a removal. What is missing is its opposite: a dated word that there has been none, which a relay can pass on and cannot make.

- A MAC for each stay each second is 700,000 a second, so that does not carry over. It must be one signature for all: of the second, and of a filter of the seats that have had a removal lately.
- At 1,000 endings a second, 10 s of seats is about 12 kB at 1% of false hits. That is too much for each party. Sign the root of a tree over buckets of seats, and have the relay send a party its own bucket and path: about 400 bytes.
  Each second, that is 3 kbit/s, and one check of a signature. Count that against the floor, and try each 1.5 s. Endings of calls that are already empty need not be in it, and they are most.
- Only a coordinator that has just heard its leader may sign. The date needs no party's clock if the party knows the coordinators' from its Welcome.
- A party watches as today only while that word is stale, or names its seat. So a stolen relay can at worst bring back today's load, for its own calls.
- Check-ins can go once relays report the seats that they hear, which they already do for a census.

None of this is built or measured. Build it behind a feature bit, since it adds to every probe's reply.

## Smaller things that the queue showed

- Under overload most work is for parties that were let in: showing a place, confirming it after 3 s, hanging up, leaving, and a second connection for the report. Fewer of those raise the rate at which newcomers pass, one for one.
- The hedge's mark could go. A newcomer that is turned away with a time to come back needs no other rule, but the simulators' parties still hedge by it.
- `porch`, `mute` and `served` in `listener.go` guard against connections that say nothing, which no rank can see. They stay.
