# Hangup returned 4 s after its report was stored (C13b)

**How it showed.** In the audit's play `hangups`, seed 100033, behind a queue of 3 s. The bound is 3 s.

**Found by** the outside check, with real processes.

**Cause.** It waited up to 2 s for its peers' last word, and then up to 2 s more to tell the coordinators that it had left.

**Fix.** Both have the same 2 s. It tells the coordinators first, since the endpoint goes on answering its peers meanwhile. The simulator does the same.

**Test.** `TestHangupReturnsSoonAfterItsReportIsStored` has real nodes, and took 4.0 s without the fix. The play was run again with that seed, and kept C13.

**Cost.** A coordinator that has not yet heard of the leaving is told up to 2 s sooner, and so a little more often twice.

**Review.** An independent review read the fix, and ran that play and seed again: C13 was kept.
