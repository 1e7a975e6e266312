# The audit blamed calls for two stalls of its own making (A12)

**How it showed.** In 2 of 6 runs of `nodedates`, calls stood still for about 3 s when a relay's date stepped forward by under a second. And in 2 of 2 runs of `audit removals`, which kills every relay for a second, a few streams failed over late.

**Found by** the outside check, with real processes.

**Cause.** `build-dated` stepped the date that a relay's process reads, but not the one with which the kernel stamps packets. The kernel's path took every packet to have waited for the length of the step, and so shed Media.
On a real machine both step together, and the process tells the program of it within 50 ms, which is under the 100 ms that shedding waits for.

`audit removals` counted from the kill, though no path existed until a relay was back. That left a call under half a second. B5 promises 1.5 s to resume *on another path*, and the other two checkers count so.

**Fix.** `build-dated` now moves the kernel's stamps with the date, within 2 ms, and leaves the program's idea of the date stale until the process renews it.
The checker takes off a gap only the time in which every relay was dead, up to the instant when the first is started. The plays, their limits and their seeds are unchanged.

**Test.** The new play `steps` puts every call on one relay and steps its date by 20, 350 and 900 ms. With the old build, 22 streams stood still for over 1.5 s, and up to 4.7 s, all at the relay that forwards in the kernel. With the new build and the same seed nothing was broken.
`nodedates` stalled again on a new seed with the old build, 0.3 s after such a step, and not with the new. The machine's own date was not stepped.

`TestOnlyTheTimeWithNoRelayIsAddedToAFailover` spoils a record on both sides of the new limit, and with one relay spared. In 480 simulated calls of two to four parties on the play's kind of links, all six relays died for a second,
and none took over 1.44 s from their return; the median was 0.4 s. `TestACallResumesWhenEveryRelayRestarts` keeps four such calls.
Two more runs of the play, one with the seed that had failed, passed even by the old rule. The one late stream whose figures were kept took 1.45 s from the return.

**Cost.** None to the product.

**Review.** An independent review read both changes. `build-dated` changes no check, and gives the kernel's path the same sum as a real step would: the stamp moves at once, and what the program was told does not.
The checker is more lenient than it was, by just the time with no relay, which B5 does not cover: in these plays a firewall leaves no direct path. The clock starts again as the first relay is spawned, before it listens, and a pause or a cut earns nothing.
But with `-sham`, which only writes the kills down, it forgave a second in which every relay was alive. Such faults are now marked and earn nothing, and the test has a fourth case, which fails without that.
