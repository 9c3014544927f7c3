# A node started without one of its files of values, and counted as sound

Kind: loss. State: fixed.

**Found by** a model that damaged three real nodes at random under load.

**How it showed.** One node lost a `.blob` file while it was stopped, and `status` called it healthy. A minute later the other two were
damaged, and then [no state was sound](every-state-is-damaged.md). It would have had time to repair itself.

**Cause.** RocksDB opens such a file only when it is read, and the first check of cold files comes ten minutes after a start.

**Fix.** A start looks for every file that the state lists. If one is missing, the node serves on and repairs itself.

**Test.** `UpkeepTest.aMissingFileOfValuesIsFoundAtTheStart`, which fails without the fix.

**Cost.** One `stat` for each file at a start.

**A wrong turn.** An earlier run of seven minutes had passed, and `RocksEngineTest.aMissingFileIsDamageAndNotAnEmptyStore` had no case for
this kind of file.
