# Damage to a running node's `MANIFEST` waited unseen, until no node could give a copy

Kind: loss. State: fixed.

**Found by** a model testing the operator's tools at f571b86.

**How it showed.** One bit was flipped in that file on each of three running nodes. `compare` and `status` were content. A node that was restarted never served again.

**Cause.** RocksDB reads its list of files only at a start, and the check of cold files left it out.

**Fix.** Each node checks that file's records, and `CURRENT`, every 30 s, and repairs itself if they are damaged. A running state needs neither, so if all nodes are hit at once
one is [put together](every-state-is-damaged.md) from them. Having RocksDB write a new list would be cheaper, but it has no call for that.

**Test.** `UpkeepTest.aFlippedBitInTheListOfFilesIsFound`.

**Cost.** A read of up to 16 MiB every 30 s.
