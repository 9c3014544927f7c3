# `sync` passed a chunk that had been emptied

Kind: security. State: fixed.

**Found by** an independent tester (a model), on 0.3.0.

**How it showed.** A holder of the archive's key replaced a chunk with an empty object. `sync` exited with 0, and the restore failed without naming it.

**Cause.** Any empty object passed without a signature, and `sync` did not decode what it read.

**Fix.** Only the kinds that are always empty pass unsigned. `sync` decodes each chunk, and one that cannot be decoded counts as damaged, so it is written again.

**Test.** `ArchiveKeyTest.anEmptiedChunkIsRefusedAndWithoutSignaturesIsDamaged`.

**Cost.** None to speak of.
