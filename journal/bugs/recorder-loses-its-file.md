# The recorder and `mix` trusted a file's name (CO1, CO14, OU11)

**Found** by an independent test of the connectors.

**How it showed.** A waiting recorder was replaced by a second with the same `--out`. The first removed "its" empty file, and the second confirmed a recording that did not exist.
`mix` to a playlist overwrote a segment beside it, left a partial film after a failure, and made films that anybody could read.

**Cause.** Both acted on a name. The recorder also removed its file in a `defer`, which a panic would have run.

**Fix.** `recorder.File` removes the name only if that leads to the open file. At the end, a file that has no name left is copied from its descriptor.
`mix` works in a private folder, and then claims every name before it moves any file.

**Cost.** Deleting the file does not stop a recording, or get rid of it: stop the recorder first.

**Tests.** `TestAFileWhoseNameIsTakenNeitherRemovesItsSuccessorNorIsLost`, `TestAFilmOfSeveralFilesOverwritesNoneAndIsPrivate`.
