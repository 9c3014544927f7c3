# Damage to cold data waited unseen until someone ran `compare`

Kind: loss. State: fixed.

**Found by** a model reviewing the assumptions of release 0.1.0.

**Fix.** Version 0.2.0 had mended it: each node checks its files in the background.

**Test.** `UpkeepTest.aFlippedBitInAFileThatNobodyReadsIsFound`. It was not run on 0.1.0.
