# After a node restarted, a read there lacked the identity's lost write in silence

Kind: wrong answer. State: fixed.

**Found by** a model that tried to break [the notice for an identity](pool-misses-own-write.md), on real nodes, in one run.

**How it showed.** A write was Pending, its node restarted, and the write turned Invalid. The identity's next current read on that node, without `after`, gave the older value and no `ROLLED_BACK`.

**Cause.** The node kept each identity's Pending writes only in memory.

**Fix.** `PooledWrites` keeps the open IDs on disk. A Pending reply over HTTPS or a unary call leaves once its ID is synced there, or is Committed. Many replies share one sync. A restarted
node that does not have such a write back yet answers `UNAVAILABLE`, where it could have shown the version before it.

**Test.** `CutOffIT.theNoticeOfALostWriteOutlastsARestartOfItsNode`, seen to fail without the fix, and `PooledWritesTest` for power cuts and a full disk.

**Cost.** Such a reply waits for one local sync, which was not timed. Sessions and the Java client do not. The data folder has two new files, `pending-0` and `pending-1`. A crash just after a notice, or an old disk,
can repeat it. The outside check now allows one repeat after a disk was put back, and its own tests plant a second.

**Not chosen.** Memory that outlives the process, as for the witness, would miss a reboot. One mark for each term would save the syncs, but would fail a read of every such identity after each change of
leader, for writes that were never lost. Saving before the notice leaves would lose it in a crash, which is worse than a repeat.

**Beyond it.** A node with an empty or old disk does not know what it answered.
