# The store can wait though a majority is up (U2)

**How it showed.** In two ways. One of three is silent for over 10 s, and comes back just as another goes. Or two of five are dead, and a third restarts. Nothing is acknowledged until one more is back. Nothing is lost, and calls are set up.

**Cause.** A node that starts cannot tell that its disk is old, so it must hear from every peer that may hold what it has forgotten. [Taking a silent node out](store-two-disks.md) lets the others restart without it, and so it cannot stand in for one of them.

**What failed.** We looked for a rule that gives both, on paper, and there is none. Let A be out. Suppose that A and C could acknowledge while B is cut off. Then let A die, and C restart with its disk of a minute before.
B and C now see just what they would if A had been dead all along and C had only restarted. If they open they lose reports, and if they wait, no node can ever restart beside a dead one. We keep the restart, as the more common need.

With five, the third's disk may be old, and it and the two dead may have been the only ones to hold a report. Once one of the dead is out, every quorum of the other four has a living node in it, so skipping the second looked safe.
It is not: that one may be a leader that is only cut off, counts the third's forgotten acknowledgement, and lets the fifth back in. Taking both out would acknowledge on two disks of five.

**Test.** `TestAMajorityAcknowledgesWhenOneNodeReturnsAsAnotherGoes` and `TestOneOfFiveRestartsBesideTwoThatAreLongDead`, marked as expected to fail. Both cases were also seen with real processes.

**Still open.** Both. Bring a node back, or start an empty one in a dead one's place.
