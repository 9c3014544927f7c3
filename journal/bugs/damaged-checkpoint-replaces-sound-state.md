# A checkpoint with a flipped bit in a filter passed its check, and the sound state was deleted for it

Kind: loss. State: fixed.

**Found by** a model testing release 0.1.0.

**Cause.** The check went block by block, and passed over filters.

**Fix.** Version 0.2.0 had mended it with [checksums of whole files](../checkpoint-transfer.md), except for [the files of
0.1.0](checkpoint-spreads-damage.md).

**Test.** `CheckpointFilesTest.aFlippedBitAnywhereInADataFileFailsTheCheck` and `aCheckpointThatCannotBeOpenedReplacesNothing`. They were
not run on 0.1.0.
