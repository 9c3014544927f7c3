# A flipped length in the `MANIFEST` passed every check, and spoilt a restore

Kind: loss. State: fixed.

**Found by** a model testing the operator's tools at f571b86, once in six tries.

**How it showed.** The restore failed with "the store was closed". With each of 29 records' lengths flipped in turn, a checkpoint passed its check 23 times: 12 times as an empty state, and 10 times as one that no engine could then open.

**Cause.** A length that reaches past the end of the file looks like a write that a crash cut short. RocksDB drops the rest in silence, and [the running check](manifest-rots-unseen.md) allowed it too.

**Fix.** A checkpoint's list must end with a whole record, before it is archived, restored or offered to a peer. A restore passes over a copy that fails. In a running state, a last record is damaged if its checksum fits a shorter length.

**Test.** `CheckpointFilesTest.aLengthInTheListOfFilesThatPassesForAnUnfinishedWriteFailsTheCheck`, which failed before.

**Cost.** One more read of that file for each checkpoint.
