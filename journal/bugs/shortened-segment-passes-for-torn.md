# A segment that had lost its end passed for a torn write

Kind: loss. State: fixed.

**Found by** a model testing release 0.2.0.

**How it showed.** A lone node's newest segment was shortened, and its logbook and witness were gone. It started without the last commits, and said nothing.

**Cause.** Only a later record showed that an earlier one had been synced. So the same held for damage to the last write.

**Fix.** After each sync the writer notes the segment's salt and end in `log/synced`. A segment that ends before that mark is damaged: the node catches up from its peers, and a lone one waits for `recover`.

A lone voter also syncs the mark before a write counts as durable, and takes a missing mark for a loss. The mark has two slots in different blocks, so neither a torn write nor one bad sector makes it missing. That rule begins with the first segment under protocol 9, since no earlier release keeps a mark. With several voters the mark is not synced, as every commit is on another disk too.

**The first try** (the parent of 7bbf46c8) never synced the mark. So it missed a cut after a power failure, and one that also took the mark. It was held back because its write changed the simulator's runs, and one of them then met [a hang](follower-stays-unaligned-after-a-recovery.md).

**What it does not do.** It shows the loss, and cannot undo it: a lone node has no other copy of those bytes. A log that is set back together with its mark, its logbook and its witness is [an old image](old-disks-on-a-majority.md) of the machine. If the newer slot is damaged as well as the log, the loss of the very last write does not show.

**Tests.** `ShortenedSegmentTest`. Its three cases of a cut fail without the fix. `DamageTest` no longer excuses a flipped bit in the last write.

**Cost.** One write of 32 bytes to the page cache after each sync. A lone voter makes two syncs for each batch of commits, one after the other, where it made one. If somebody deletes its mark and it stops before its next write, it needs `recover`. Nothing was timed.
