# Two pairs that began apart are not told why, and cannot join up (P3)

**How it showed.** Two pairs that began while the coordinators could not tell of each other stayed two calls. The page said nothing to a party that had a peer, and to one that had none it blamed an expired link.

**Found by** the independent review of `a965b38`.

**Cause.** `Apart` had no reason. And a party whose peer hung up counted as talking for 5 s more, so one that dialled again could find it still in the disputed slot.

**Fix.** `Apart` says `split` or `token_expired`. For the first, the page and the command say to hang up and join again. Nobody whose token has expired is told that.
A party that is being refused stops counting as talking as soon as its peers have hung up, and joins the others. So it is enough that any one of the four dials again.

A party that had waited alone, and was refused but not put out, was told so while the others were not. They now are, once it has gone on asking for 5 s. Seed 92 of `TestAtRandomNobodyWhoTalksGivesWayAndNobodyIsApartUntold` showed that.

**Test.** `TestPairsThatBeganApartJoinUpWhenAnyOfThemDialsAgain`, on 60 seeds, of which 4 failed without the last part. In Chromium, "two who talk are told in plain words…" in `page.test.mjs`, which alters the coordinators' answers to say so. As first written it could not pass, since it waited for the picture of a party whose camera was off. The camera is now on; an independent review found no check of it changed.
One line of the desk's test of notes follows the field's new type.

**Cost.** The Welcome's `apart` is a string, and the event can come once for each reason. Nobody was merged unasked, until parties came to [make room](slots-that-clash-at-a-restart.md).

**Review.** An independent review found that [a party whose peers had hung up could be put out](waiting-party-put-out.md). The gateway's status did not show `Apart`, and now does: `TestTheStatusSaysThatTheCallHasPartiesWhichCannotBeMet`.
