# A report was stranded when the coordinators moved

A waiting report went only to the addresses that it was written with. An independent review moved all three coordinators, and the device then filed new reports but never that one.

Trying the present call's URL would mend `Join`, but `Resubmit` has no URL. So the outbox keeps the latest URL of each cluster, by its pin, and a report goes to both lists.
The page does the same in `localStorage`. The review's script now stores all four reports. A device that never dials the new URL still cannot know it.

A second independent review ran that script unchanged at `b29ccb3a`, with all three moved: four reports were stored, and none waited.
It then gave five copies of the outbox a different next call each: at the new URL, at one new address only, for only 1 s, after a killed call to the old URL, and after a call to another cluster.
The report left all five and was stored once, and the other cluster did not store it. Not tried: the page, `Resubmit` alone, an older release's outbox, and new keys together with a move.
