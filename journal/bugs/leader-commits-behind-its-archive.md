# A leader that knew its archive to be ahead committed a follower's writes

Kind: loss. State: fixed.

**Since 0.3.0.** The rule of [floors](../floors.md) replaces this fix. No roll call or recovery ends before the archive has been read or waived, and `recover` must name what the archive holds beyond the disks. `ArchiveAheadTest` has the cases. The rest of this page describes 0.2.0.

**Found by** a model testing the operator's tools at eca52f2.

**How it showed.** After a lossy `recover`, all three nodes found the archive ahead and served nothing. One follower was restarted without its share, and 233 payments were Committed through it
while `status` said that writes were not possible. The restore that `status` advised lost them.

**Cause.** The archive closed only a node's own front, and the leader took any proposal. And a restart made a node forget where the archive ended.

**Fix.** A leader gives no IDs while it may not serve. A node also keeps the end that it last saw in its data folder, and goes by that while the archive is out of reach.

**What is left.** A node that has never reached the archive since the loss serves after 3 s, as documented, and commits if it is elected and [no follower knows better](unaware-node-is-elected-behind-the-archive.md). To wait instead would let an archive's outage stop a cluster.

**Test.** `ArchiveAheadTest` and `ArchiveAccessTest.theReplicaIsShownTheNewestHeadOnlyWhileTheArchiveAnswers`. The tester's script commits nothing now.

**Cost.** One more small file. A leader that waits for the archive holds up all writes, not only its own clients', until it [hands over](leader-awaits-an-archive-that-is-down.md).
