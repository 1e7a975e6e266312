# `reports get` printed another party's report (DI13)

**Found by** an independent test that followed up earlier leads.

**Cause.** The command unescaped whatever it could, so the party `a%41` was taken for `aA`.

**Fix.** A name is taken as it is written. An argument is taken for an id only if a listing could have just that text: at once if it has a stay, and otherwise only if no party of that name has a report.

**Test.** `TestAPercentSignInANameIsNotTakenForAnEscape`. It costs a second request for an escaped id with no stay.
