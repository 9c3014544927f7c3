# Nodes that know the archive to be ahead elected one that did not, and it committed

Kind: loss. State: fixed.

**Since 0.3.0.** The archive's heads are [floors](../floors.md), which every node passes on and keeps on disk. A roll call waits for the archive, and a new `url` no longer ends a stop. See `ArchiveAheadTest.theFindingOutlastsARestartOfAllOtherNodesAtOnce`. The rest of this page describes 0.2.0.

**Found by** a model that tried to break [the fix for a leader behind its archive](leader-commits-behind-its-archive.md), on real nodes at 8de3a2a.

**How it showed.** Two of three disks were lost, and the survivor lacked 30 archived payments. After `recover`, two nodes said that the archive was ahead. The third lacked its mount, was restarted, and was elected while the others paused.
244 payments were Committed, and `status` exited with 0. The restore that it advised then lost them.

**Cause.** Only a leader's own knowledge stopped its writes. Followers that knew better still voted for it and acknowledged its entries.

**Fix.** Each acknowledgement carries the last ID that its node has seen in the archive, and whether it has looked. A leader whose log lacks such an ID takes no writes and serves nothing.
Its lease rests on acknowledgements, so it has heard a majority before its first write. If none of those has looked, it waits up to a lease for the others in reach, and goes on only if a majority
has started without the archive. So one node's restart no longer ends the others' wait. `status` counts any node's knowledge, except that of a node left with a history that a recovery gave up.

A follower that only lags cannot stop a cluster: the leader judges the ID, and has every commit.

**Not chosen.** Withholding votes. A follower learns that it is not merely behind only once a leader has committed its first entry, and a minority's refusal would stop nothing.

**What is left.** If every node that knows, or [has been told](hand-over-forgets-that-the-archive-is-ahead.md), is down or cut off, a majority that was restarted without the archive commits. `ArchiveAheadTest.andARestartOfAllAtOnce` shows it. To wait instead would let an archive's outage stop a cluster.

**Test.** `ArchiveAheadTest.norDoesItCommitWithTheOthersVotes`, which failed before, its neighbours, and `ClusterStatusTest.anyNodeThatFindsTheArchiveAheadMakesWritesImpossible`.
On three real nodes, the elected node commits a write at 13a4228 and none now. A restore and a new `url` each let the cluster go on.

**Cost.** Peer protocol 7. To give the archive's commits up, every node needs the new `url`. After `recover` with the archive down, writes need a majority restarted, where one node did.
