# A hung disk kept a party out, and idle connections stopped a store (K40, SS4)

**Found by** a review of the waits (K40), and an independent test of load (SS4).

**K40.** A party that reached only a coordinator whose disk hung got no place, since Hellos were passed on only once a disk had failed. They are now passed on while it is full or hangs too.
`TestACoordinatorWhoseDiskHangsStillSetsUpCalls` shows it.

**SS4.** The `--metrics` port took any number of connections, and the store took running out of files for a failed disk. That port now holds 128 connections, at a relay too, and a store waits for a free file.
`TestRunningOutOfOpenFilesCostsOnlyTime` shows the second.

**Cost.** Whoever holds 128 connections to that port keeps probes and scrapers waiting. It is for the operator's own network.
