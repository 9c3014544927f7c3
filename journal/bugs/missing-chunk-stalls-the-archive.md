# One missing chunk, with many small ones after it, stopped the archive for good

Kind: hang. State: fixed.

**Found by** a model testing the operator's tools at eca52f2.

**How it showed.** The sixth of 31 chunks was deleted. The node wrote 6 to 31 again and again, `sync` failed also after a restart, and on three nodes a restore lacked 625 payments.

**Cause.** Chunks sort by their last sequence number, and a step lists 16. The new chunk ran on past the hole, so it sorted behind those that it overlapped and was never seen.

**Fix.** A chunk ends where the next one that is listed begins.

**Test.** `ArchiveTest.aMissingChunkIsWrittenAgainThoughManySmallChunksFollowIt`, which failed before.

**Cost.** None.
