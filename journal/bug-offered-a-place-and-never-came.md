# A party that was offered a place and never came (K10c, A5d)

**How it showed.** Once among the 187 stays of the play `doors`, seed 87115, at cffc4bb. Every coordinator was killed 0.25 s after a party dialled. It was not accepted, slept for 19 s, and woke to find its name taken.
The backend was sent a `party.left` for its stay, and never a `party.joined` (S8). And its call was never `reconciled`, though every party lived and every account was agreed (B4). No count was wrong.

**Cause.** By the record, a coordinator still listed the stay after its restart, so its place had reached the disk. Its join, which is saved apart, presumably had not. A recalled place tells no join, but tells a leave when it is taken (K10c).
The other parties' reports name that stay, so the store waits for its report. A party that was never accepted files none (A5d).

**Test.** `TestALeaveHasItsJoinThoughAKillKeptOnlyThePlace` is marked K10c. It takes the unsent join off the disk, in place of the kill. A5d has no test: it has shown only in that play.

**Still open.** Both, and no fix has been tried. Two are left to try: tell a recalled place's join again, under the same id, and have a party that has said Hello file an empty report even if it is never accepted.
