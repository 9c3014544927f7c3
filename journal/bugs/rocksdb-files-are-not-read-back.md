# Files that RocksDB wrote, or that a node fetched, were not read back

Kind: loss. State: partly fixed.

**Found by** an independent tester (a model), on real nodes.

**How it showed.** The disk stored one bit of a plain table's file wrongly. A lone node kept the file and trimmed its log, and could not be repaired afterwards. A node that fetched a peer's state through the same fault replaced its sound state with it.

**Cause.** [The earlier fix](badly-stored-table-gets-a-good-checksum.md) covered only the tables that the engine writes itself. A fetched file was summed as it came from the network.

**Fix.**

- RocksDB reads back the tables of its flushes (`paranoid_file_checks`) and compactions (`verify_output_flags`) before it lists them. After a bad one it takes no more writes. Damage in a table that is not in use is no damage to the state, so the node opens its storage again and replays its log.
- RocksDB has no such check for files of large values. So the flush reads each new one. If one is bad, it writes its values again and compacts the column, which drops the file. The log is trimmed only after that.
- Each fetched file is read back before it gets its name, and those of an earlier attempt before the install.

**What is left.** A compaction that frees space moves large values to new files, and deletes the old ones unchecked. The next flush finds a bad one, and the node repairs itself from a peer or the archive. A lone node without an archive loses those values. The Java binding has no call between the writing of such a file and its use. Holding an iterator from the last flush would keep the old files, so that the values could be written again; that was not built. A stop or a crash in the seconds between a flush's bad file of values and its mending also leaves that file in the state, as a first version of the test showed. Files that are not written with direct I/O, the fetched ones among them, may be read back from the page cache.

**Tests.** `BadFilesIT.aLoneNodeKeepsNoFileThatWasStoredWrongly` and `IncomingTest`. `BadFilesIT.largeValuesOutliveABadWriteOfACompaction` is expected to fail.

**Cost.** Every such file is read once more, and a compacted table twice, except in the layouts `SMALL` and `APPEND`. That was not measured. A bad file of values holds up flushes for one compaction of the `LARGE` keys.
