# A node that was removed a second time kept the note of its first removal

Kind: loss. State: fixed.

**Found by** a model that tried to break [the fix for a removed machine's log](removed-machine-vouches-for-an-empty-disk.md), on real nodes at 9e07ab0.

**How it showed.** A node was removed, added again with its data folder, and removed again. The only voter's new machine then went on from its log, and a Committed write turned Invalid.

**Cause.** The commit that a removed node lacks is noted only once, and nothing cleared it. By the second removal the log had that commit.

**Fix.** The note is dropped when the watermark reaches it.

**Test.** `ShrunkClusterTest.norIfThatOneHadBeenRemovedBeforeAndCameBackWithItsFolder`, which failed before the fix.

**Cost.** One more write of the vote file when such a node has caught up.
