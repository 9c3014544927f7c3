# After `recover`, a cluster that was behind its archive committed payments for 3 s

Kind: loss. State: fixed.

**Since 0.3.0.** The rule of [floors](../floors.md) replaces this fix. No roll call or recovery ends before the archive has been read or waived, and `recover` must name what the archive holds beyond the disks. `ArchiveAheadTest` has the cases. The rest of this page describes 0.2.0.

**Found by** a model testing the operator's tools at f571b86.

**How it showed.** Two of three disks were lost, and the survivor lacked 30 payments that the archive had. After `recover` it committed 242 more, then stopped and asked
for a restore, which lost those.

**Cause.** A node looked up the archive's end only at its start, and the survivor had kept running.

**Fix.** A node looks again, and does not serve meanwhile, when its log shows a new recovery. The first fix gave up after 3 s, or if any job of the archive was failing,
which left the same loss to a slow or unreachable archive. Now only a restart ends the wait. Before the recovery, `status` says that the archive holds more than the disks.

**Test.** `ArchiveAheadTest` and `ClusterStatusTest.beforeARecoveryItSaysThatTheArchiveHasMoreThanTheDisks`. The tester's script commits nothing after the recovery.
Run with the archive's folder away, it found [another bug](joining-node-fills-an-empty-mount-point.md).

**Cost.** Service after a recovery waits for the archive, or for a restart, which takes the old risk. An empty node that joins [waits too](late-node-takes-a-recovery-for-history.md).
The status has a new field.
