# A latecomer took somebody who drew for the one who froze (CL6, LX6)

**Found** by an independent test of the clients.

**How it showed.** In 2 of 8 joins the caption named Ben, who had only drawn. When he closed his board, the latecomer's closed though Anna was still pointing.

**Cause.** A latecomer is sent each party's newest mark, in any order, and took the first for the freeze.

**Fix.** One who draws on another's picture sends its first point twice, and withdraws its mark when it has no lines. `by` is empty until the freezer's mark comes.
A flag in the mark would have needed a new argument of `point` in every client. The doubled point does not show, so older pages draw the same.

**What failed (LX6).** An independent test found that a board ignored an application's own freeze whose first line began with a doubled point. A picture that is new is now always shown.

**Cost.** One of a mark's 500 points. An older page that draws can still be taken for the freezer.

**Test.** "a latecomer learns who froze a picture", in `board.test.mjs`.
