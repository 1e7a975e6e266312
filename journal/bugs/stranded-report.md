# A report was stranded when the coordinators moved

A waiting report went only to the addresses that it was written with. An independent review moved all three coordinators, and the device then filed new reports but never that one.

Trying the present call's URL would mend `Join`, but `Resubmit` has no URL. So the outbox keeps the latest URL of each cluster, by its pin, and a report goes to both lists.
The page does the same in `localStorage`. The review's script now stores all four reports. A device that never dials the new URL still cannot know it.
