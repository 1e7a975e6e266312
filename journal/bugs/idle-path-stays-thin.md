# An idle path stayed thin after its link had widened (F2d)

**How it showed.** An independent review of [F2's fix](freezes-behind-a-shaper.md) let a direct call's link fall and widen again, and cut the direct path 12 s later. By the relay, with 3 Mbit/s to spare and late feedback, most pictures played at 250 to 700 kbit/s, where they had had 1,300.

**Found by** an independent review.

**Cause.** An idle leg took over a busy leg's proof that the link is thin, and never its end. It carries too little to outgrow a proof by itself, so it kept it for the rest of the call.

**Fix.** It takes the busy leg's proof or its lack of one (`Inherit` in `leg/proof.go`).

**Test.** `TestAnIdlePathForgetsThatItsLinkWasOnceThin` fails without the fix. In the first case all 20 streams now have over 1,050 kbit/s.

**Cost.** None that was measured: on thin links with late feedback, 19 of 120 streams stalled, from 18.

**Review.** An independent review cut a direct path while its link was still thin, behind a bucket of 32 kB. The relay's legs had the proof. But it found that the reverse did not hold: a direct path that probes keep fresh is never idle, and [took no proof from the relay's](freezes-behind-a-shaper.md#a-third-attempt).
