# Direct calls outlived "Replace all the keys" (PR1)

**Found by** an independent test of the operator's procedures.

**Cause.** A party trusts only the old CA, so once the coordinators have restarted nothing can tell it that it is out. The manual's steps restarted them first.

**Fix, in part.** The steps now take the backends' old keys out while the coordinators still run. Every party that is in reach is then told, as `TestAThiefInACallHearsNothingOnceItsKeyIsTakenOut` shows. It costs a minute.

**What is left.** A direct call that reaches no coordinator in that minute talks on, and `untold` does not list it. The product is unchanged, and no test shows that.
