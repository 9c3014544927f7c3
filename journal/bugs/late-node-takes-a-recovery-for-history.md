# A node that caught up across an election did not wait for the archive after `recover`

Kind: loss. State: fixed.

**Since 0.3.0.** The rule of [floors](../floors.md) replaces this fix. No roll call or recovery ends before the archive has been read or waived, and `recover` must name what the archive holds beyond the disks. `ArchiveAheadTest` has the cases. The rest of this page describes 0.2.0.

**Found by** a model testing the operator's tools at eca52f2.

**How it showed.** The archive was down and had 30 payments that a recovery lacked. Two nodes waited for it. The third got the recovery's term and the next in one step, and 395 payments were Committed through it.

**Cause.** [The wait](recovery-serves-behind-its-archive.md) took a recovery that a later term followed for history, so as to spare nodes that join long after. But an election needs no archive.
Such a node also stopped waiting if any of the archive's jobs was failing. And in a restored cluster, an empty node's first checkpoint passed for what it had started with.

**Fix.** A running node waits at every recovery that it learns of, unless it has seen that term or a later one in the archive. At a start, only a failure of the job that looks for the end cuts the 3 s short.

**Test.** `ArchiveAheadTest` and `ArchiveAccessTest.theReplicaIsShownTheNewestHeadOnlyWhileTheArchiveAnswers`. The tester's script commits nothing now.
The other two ways were found by reading, and have no test.

**Cost.** In a cluster that was ever recovered, an empty node that joins while the archive is down serves only once that answers, or after a restart. If it is elected meanwhile, it [hands over](leader-awaits-an-archive-that-is-down.md).
