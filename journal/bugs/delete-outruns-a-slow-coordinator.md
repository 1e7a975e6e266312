# A DELETE said 204, and a token that was dated ahead still got in (V2c)

**How it showed.** Once in CI, under the race detector, `TestADeleteVoidsTheTokenOfAPartyThatOnlyAnotherCoordinatorKnows` found the removed party let in.
With 24 copies of it on two cores it failed in 1 of 132 runs. That was the only run in which the others' answers had not come in time.

**Found by** CI. The second cause was found by reading, while mending the first.

**Cause.** A `DELETE` asks the other coordinators which tokens they know, so as to cover those that are dated ahead. One that did not answer in time was passed over, and yet could take the removal in time for a 204.

And a `DELETE` that got 503 had put the party out, in memory. Its repeat then found no token to cover, stored a removal that was too early, and said 204. Once all had restarted, the token got in.

**Fix.** A coordinator that has not said which tokens it knows is `unreached`, so the answer is 202. And the question is answered with the call's removals too, so a repeat stores all that an earlier asking voided.

**Test.** `TestADeleteNamesTheCoordinatorThatHasNotSaidWhichTokensItKnows` and `TestARepeatedDeleteStoresAllThatTheFirstVoided` fail without the fix. The first test has lost its mark, and is otherwise unchanged. Under that load it passed 308 runs of 308.

**Cost.** A `DELETE` gets 202 while any coordinator takes over 750 ms to answer, and until one that had been silent is heard again.

**Tried.** An independent review ran 20 removals on real processes, half of tokens dated ahead, with coordinators paused, restarted or wiped: a paused one gave 202, and each removed party was put out. But the removals that the answers now carry made `GET /v1/live` give 503 on new connections, 9 times of 9, for 999 rooms with 90 each, 150 ms apart.
