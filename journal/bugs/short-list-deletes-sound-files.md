# One wrong bit in the list of files made a starting node delete its sound files

Kind: loss. State: fixed.

**Found by** an independent tester (a model), on real nodes.

**How it showed.** One read of the `MANIFEST` gave a wrong bit in a record's length. A lone node deleted the file with its Committed values, and then said that it keeps its files.

**Cause.** RocksDB takes such a record for a torn write, opens the list before it, and deletes what that lacks. [The embedded store's fix](embedded-manifest-bit-loses-commits.md) assumed that a node's check against its log was enough, but that comes after the deletion.

**Fix.** `GuardedOpening` gives RocksDB's files second links, opens the database, and compares its count of writes with that in `reach`. If it falls short, the files are put back and the opening is tried once more, and then the state counts as damaged. A start after a crash in between puts them back too. Checking the list beforehand was rejected, since the read that goes wrong may be RocksDB's own.

**What is left.** A state without a sound `reach` is opened unguarded. That is so at the first opening of a checkpoint, which another node or the archive still has.

**Tests.** `GuardedOpeningTest`. Both cases failed without the fix.

**Cost.** A link for each file, and four syncs of a folder, at each opening.
