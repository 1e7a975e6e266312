# One place for a peer's arrival, and one for its end

**Problem.** A stay can join, return, hang up, crash, lose its place or be put out. Whether the application took it to be in the call was worked out in five places, from `closed`, `unseated`, `listedUntil` and the account, and each feature handled some of the ways. [Seven bugs](bugs/leavers-stayed.md) came of that.

**Choice.** A peer has one flag, `arrived`. Only `arrive` and `depart`, in `internal/endpoint/arrival.go`, change it and emit `Peer`. `depart` also ends the peer's media, wants, files, doubts and marks, and announces the messages that it has not acknowledged. The roster, caps and back-pressure go by that flag.

A coordinator's word now counts, in two strengths:

| Word | Effect |
|---|---|
| It hung up or filed (`Welcome.Over`) | It has 2 s for its goodbye, and is then put out, with its account closed. |
| It has no place (`Welcome.Unheard`) | After 5 s of silence it departs, but keeps its slot, keys and account here. Its next packet makes it arrive again. |

**Not chosen, by reasoning and not by trial.**

- Unseating a peer that has timed out. That forgets its paths, so a sleeper would need a coordinator to be found again.
- Summoning a call at each leave. That is a Hello from each remaining party at every hang-up, and a party that has lost a peer is waiting at a coordinator already. The price is that the news takes up to 20 s.

`TestEveryFeatureFollowsEveryWayThatAStayBeginsPausesOrEnds` crosses the roster, wants, messages, files, marks and the hang-up with a late join and eight other ways.
