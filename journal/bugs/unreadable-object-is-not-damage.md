# An object on a bad sector of the archive's folder was never mended, and stopped a restore that did not need it

Kind: promise. State: fixed.

**Found by** a model testing the operator's tools at 13a4228.

**How it showed.** With `EIO` on a chunk, the archive failed for a second on each pass, and no node wrote the chunk again. With `EIO` on a piece, `restore` ended with "Input/output error", though the log was whole.

**Cause.** Only an object that failed its check counted as damaged, as [it once was in a node's own files](unreadable-sector-is-not-damage.md).

**Fix.** Three such errors in a row count as damage too. The search for the archive's end is the exception. A failing share gives the same error, and an end that seemed earlier could let a cluster
that is behind commit. So while the last chunk cannot be read, a node that starts archives nothing [unless it has read that chunk before](unreadable-last-chunk-stops-the-archive.md), and `status` names the object.

**Test.** `ArchiveTest.aChunkOnABadSectorIsWrittenAgain`, `aRestorePassesOverACopyOnABadSector` and `chunksThatCannotBeReadDoNotMakeTheArchiveSeemShorter`. They fail if the error is not recognised.

**Cost.** A share that fails in this way for a while can cause a needless copy of the state.
