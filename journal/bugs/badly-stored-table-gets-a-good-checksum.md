# A table file that the disk stored wrongly got a good checksum, and was archived

Kind: loss. State: fixed.

**Found by** a model that compared the code's assumptions with RocksDB's source, and then flipped one bit of a flush on a real node.

**How it showed.** The damaged file passed the scrubber's check and was copied to the archive. `status`, `archive sync` and `restore` all reported success, and the restored cluster could not read a Committed balance.

**Cause.** The engine writes its own table files, and RocksDB ingests them. RocksDB computes the checksum of an ingested file by reading it back, and by default checks none of its blocks. Every later check trusted that checksum alone.

**Fix.** The checksums of a table's blocks are computed from memory, so they are the ones to trust.

- A flush verifies the blocks of each table before anything names it. It writes a bad table again, since the rows are still in memory. After three bad writes the node stops, with its state and log as they were.
- A spilled undo file is verified too. Its rows are no longer in memory, so the node stops, and replays its log at the next start.
- Every later check of a table, by the scrubber, before archiving and in a restore, verifies the blocks as well as the whole file. That finds the bad files that 0.2.0 may already have ingested.

**A rejected fix.** Reporting a bad new table as `DAMAGED` is one line. But the node would then give up a state that is sound, which a lone node cannot replace.

**Tests.** `BadlyStoredTableTest`. Its first case was seen to fail without the fix. On a real node with the same flipped bit, the flush was written again, and the restored cluster read the balance.

**Cost.** Each flushed table is read once more, on the flush thread. A peer's checkpoint is still accepted by its files' checksums, so a bad file from 0.2.0 can reach a peer before the scrubber finds it. A read of it then fails as damage, and gives no wrong value.
