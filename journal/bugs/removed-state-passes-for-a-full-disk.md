# A node whose `engine/` was removed under it said that its disk was full, and waited for good

Kind: hang. State: fixed.

**Found by** a model testing storage at a67a63e, as a lead.

**Cause.** Java gives zero for the free space of a folder that does not exist.

**Fix.** That is damage, so the node rebuilds or fetches its state.

**Test.** `RocksEngineTest.aFolderThatIsRemovedMeanwhileIsDamageAndNotAFullDisk`, which fails without the fix.

**Cost.** None.
