# A node that was added after a restore took the archive over only by half

Kind: loss. State: fixed.

**Found by** an independent tester (a model), on real nodes.

**How it showed.** A restored cluster with an archive of its own had moved to a node from `member add`. Its take-over succeeded, but left no mark in the parent's archive, and the parent went on confirming payments.

**Cause.** Only `init --from` gave nodes the notes about their parent. A node without them took the parent's archive to be its own.

**Fix.** Each change of members copies the notes to every node's folder that lacks them. A node that still lacks them refuses a take-over for which nobody vouches, and otherwise says what it could not do.

**Test.** `ArchiveOwnerIT.anAddedNodeKnowsOfItsClustersParent`.

**Cost.** None.
