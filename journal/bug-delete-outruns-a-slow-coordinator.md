# A DELETE said 204, and a token that was dated ahead still got in (V2c)

**How it showed.** Once in CI, under the race detector, `TestADeleteVoidsTheTokenOfAPartyThatOnlyAnotherCoordinatorKnows` found the removed party let in.

**Found by** the developers, in a run of the tests.

**Cause.** By reading, and not reproduced. A `DELETE` asks the other coordinators which tokens they know, so as to cover those that are dated ahead. One that does not answer in time is passed over, and yet may take the removal in time for a 204.

**Fix.** None has been tried. The one to try is to answer 202 unless every coordinator has said which tokens it knows.

**Test.** That test is unchanged, and marked as one that fails only now and then. It needs a sibling in which a coordinator answers that question late.
