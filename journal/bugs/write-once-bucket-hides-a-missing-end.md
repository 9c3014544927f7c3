# In a write-once bucket, a restore that lacked its last chunks succeeded

Kind: loss. State: fixed.

**Found by** a model that checked what 0.2.0 assumes of buckets, with a mock that refuses overwrites, as a retention policy does.

**How it showed.** `status` flapped between sound and failing. With the last four chunks deleted, `restore` exited with 0.

**Cause.** The only [proof of the log's end](restore-misses-that-the-end-is-gone.md) was one object that each reader overwrote. It stayed at its first value.

**Fix.** [Every head has a name of its own](../archive-identity.md#a-head-for-each-chunk). Repairs overwrote too, so where that is refused they now store a spare under a new name.

**Second fix.** An archive that has lost its last heads together with their chunks looks like one whose cluster stopped earlier, and so does an old copy. The restore now also compares its end with [what the cluster's folder has seen](../archive-identity.md#no-archive-is-its-own-witness). `ArchiveOwnerIT.aRestoreNoticesALostEndAndARehearsalLeavesAnEmptiedPlaceEmpty` tests that.

**Test.** `MissingEndTest.aRestoreToTheEndDoesNotStopShortInSilence` and `anUnreadableLastChunkIsWrittenAgainFromALogThatHasItsHead`, each with a store that overwrites and one that does not.

**Cost.** Up to three small objects for each chunk.
