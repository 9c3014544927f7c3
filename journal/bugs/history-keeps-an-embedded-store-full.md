# Expired history kept an embedded store's disk full

Kind: hang. State: fixed.

**Found by** an independent tester (a model), with a real program on a disk of 200 MiB.

**How it showed.** One MiB of rows was overwritten until its history filled the disk. Long after that history had expired, every `commit()` still threw `DISK_FULL`.

**Cause.** The store has no thread for upkeep. A commit did that work, but only after its writes had been taken.

**Fix.** A commit whose writes are refused does it too.

**Test.** `EmbeddedStoreTest.aCommitThatFindsTheDiskFullGivesUpExpiredHistory`.

**Cost.** None. The space comes back in the background, so a few commits may fail before one succeeds.
