# A node went on confirming writes into a log file that had been deleted

Kind: loss. State: fixed.

**Found by** a model testing [an earlier fix](missing-old-segment-halts-the-node.md) on real nodes at 55806fe.

**How it showed.** All segments of a running node were deleted, as by someone who frees a disk. A lone node went on confirming, and `kill -9` then lost 2 of 20 writes. A leader stayed, and a follower that was behind never caught up.

**Cause.** A deleted file takes writes and syncs, and the writer never looked. The earlier fix took away the halt that a reader's failure had brought by chance. The trimmer, finding no segment at all, took the disk to be out of reach and waited.

**Fix.** The writer looks for the newest segment's name after each sync, before it calls anything durable, and before it begins the next. The trimmer looks once a second. If it is gone the node opens its storage again, finds the log damaged,
and catches up before it votes. On the way it puts all its commits into the state, and takes their position from memory, so a lone node or a majority loses nothing by `recover`.

**Tests.** `MissingFileTest.nothingBecomesDurableOnceTheNewestSegmentIsGone`, `aLogThatTakesNoWritesFindsThatOutToo` and `DeletedLogIT`, seen to fail without the fix. The tester's follower is ready after 9 s.
With eight writers and the segments deleted on a lone node, on a leader and on all of three, no confirmed write was lost (one run each).

**Cost.** One look-up of a name for each sync of the log, not measured. A lone node or a majority whose newest segment is deleted waits for `recover`.

**What stays.** [Deleting a closed segment](deleted-unflushed-segment-cuts-the-log.md) that the state has not yet flushed is noticed only by a reader. A crash before the next flush then cuts the log there, as any damage does, and the disk counts as lost.

That fix [lost commits on a full disk](deleted-log-on-a-full-disk.md) at first.

**Weighed and dropped.** Going on in a new segment would confirm writes that no start can reach before the next flush. Halting would lose a lone node's commits since its last flush.
