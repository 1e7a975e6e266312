# Coordinators that were added heard no relay, and the status was well (G9)

**How it showed.** After the documented change from three to five, a party that reached only the new two got no relayed call. `harborline status` saw no trouble.

**Found by** an independent review of the operator's procedures.

**Cause.** Relays report only to their `--url`, and the procedure did not say to change that. The status merges the coordinators' tables, so an empty one did not show.

**Fix.** The procedures have that step. A coordinator that hears no relay, while another does, is a trouble.

**Test.** `TestACoordinatorThatNoRelayReportsToIsATrouble` fails without the fix. In the review's case the status now names both, and exits with 1.

**Cost.** None.

**Tried.** An independent review pointed real relays at two of three coordinators: `harborline status` named the third, and exited with 1. It saw no trouble before that, at the start or after restarts of all.
