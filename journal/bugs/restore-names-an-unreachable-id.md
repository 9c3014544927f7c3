# At a damaged chunk, `restore` named an ID that it then could not restore to

Kind: promise. State: fixed.

**Found by** a model testing the operator's tools at b58e6aa.

**How it showed.** The chunk that held a copy's own ID was damaged. The restore said that one to that ID "does not need it", and that one
failed on the same chunk.

**Cause.** A restore to an ID took the history of terms from the chunk with that ID.

**Fix.** If a copy of the state is at that ID, the last whole chunk supplies the history.

**Test.** `ArchiveRetentionTest.aCopyRestoresThoughTheChunkThatHoldsItsIdIsDamaged`, which fails without the fix.

**Cost.** None.
