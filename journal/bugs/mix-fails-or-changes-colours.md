# `mix` failed on a picture with a hundred gaps, and changed colours (CO12, US5, OU12)

**Found** by independent tests of the connectors, of ordinary surroundings, and of other people's software.

**How it showed.** FFmpeg could not evaluate an expression. A red of 200, 30, 30 became 185, 11, 31 in one tile only. The tests failed with FFmpeg 9, which has no `-vsync`.

**Cause.** One expression held every span of a picture. Each tile kept its own matrix, and the film named none.

**Fix.** A `sendcmd` file gives each minute its own spans. The option that reads a whole graph from a file has changed its name between FFmpeg's releases, so it is not used.
Every tile is turned into limited BT.709, and the film says so. The tests were run with FFmpeg 5.1 and 9.0.

**Cost.** None known.

**Tests.** `TestAPictureMayStopAnyNumberOfTimes`, `TestEachPictureKeepsItsColoursInAFilm`.
