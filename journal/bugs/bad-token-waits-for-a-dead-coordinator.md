# A bad token waited for ever while one coordinator was down

CR4, found by an independent test of the core. With an expired token and one dead coordinator, `Accepted` never returned, since a call ended only once every coordinator had refused it. The page had the same rule.

Most of them now suffice, once 2 s have passed with no welcome from any. The cost is that a token whose key only one coordinator has yet is refused if that one is slower than that.

`TestABadTokenIsRefusedThoughACoordinatorIsDown` shows it.
