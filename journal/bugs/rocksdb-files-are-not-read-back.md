# Files that RocksDB wrote, or that a node fetched, were not read back

Kind: loss. State: fixed.

**Found by** an independent tester (a model), on real nodes.

**How it showed.** The disk stored one bit of a plain table's file wrongly. A lone node kept the file and trimmed its log, and could not be repaired afterwards. A node that fetched a peer's state through the same fault replaced its sound state with it.

**Cause.** [The earlier fix](badly-stored-table-gets-a-good-checksum.md) covered only the tables that the engine writes itself. A fetched file was summed as it came from the network.

**Fix.**

- RocksDB reads back the tables of its flushes (`paranoid_file_checks`) and compactions (`verify_output_flags`) before it lists them. After a bad one it takes no more writes. Damage in a table that is not in use is no damage to the state, so the node opens its storage again and replays its log.
- RocksDB has no such check for files of large values. So the engine keeps [the last checked list of files](../checked-files.md) until it has read the new ones back, and a start goes back to that list.
- Each fetched file is read back before it gets its name, and those of an earlier attempt before the install.

**A failed try.** The first fix had a flush write a bad file's values again. That could not help a compaction, which had deleted its old files by then, and a stop in the middle left the bad file in the state. Its test on a real node could not make a compaction move values, and so seldom showed the loss.

**What is left.** Files that are not written with direct I/O, the fetched ones among them, may be read back from the page cache.

**Tests.** `BadlyStoredValuesTest`, `BadFilesIT.aLoneNodeKeepsNoFileThatWasStoredWrongly` and `IncomingTest`.

**Cost.** Every such file is read once more, and a compacted table twice, except in the layouts `SMALL` and `APPEND`. That was not measured. The checked list has [costs of its own](../checked-files.md#cost).
