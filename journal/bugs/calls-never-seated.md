# Three simulated calls were never seated (K50)

**Found by** a run of the fleet's `surge` at `--scale 0.03`, seed 4101. It repeats.

**It is not a bug.** The scenario hangs up nine in ten of a region's calls at 50 s. Those three had dialled there at 49.564, 49.693 and 49.936 s, so they lasted 64 to 436 ms.
None was refused, and all of their reports were acknowledged. Nothing was changed.
