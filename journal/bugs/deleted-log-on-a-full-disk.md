# A node whose log was deleted on a full disk threw away the commits in its memory

Kind: loss. State: fixed.

**Found by** a model that tried to break [the fix for a deleted segment](deleted-open-segment-takes-writes.md), at 57d9843. That fix had caused it, and no release had it.

**How it showed.** Another file filled a lone node's disk, and somebody deleted the segments, which freed too little. Of 200 Committed writes, none or 39 were left, with no crash.

**Cause.** The node opened its storage again, and relied on the flush at closing. A failure of that flush is ignored, because the log has the rest. Here it did not.

**Fix.** With its log gone, the node lets go of the deleted file, and drains and flushes until the disk takes it. It says that it must not be killed.

**Test.** The full case of `DeletedLogIT`, seen to fail without the fix. If a flush happens to come just before the deletion, it passes either way.

**Cost.** Such a node does not stop on `SIGTERM` until there is room.

**Not tried.** By reading, the wait ends without a flush if RocksDB itself has stopped for good, as it can under a quota. A disk that fills again just after the flush could refuse the small file `flushed`.
