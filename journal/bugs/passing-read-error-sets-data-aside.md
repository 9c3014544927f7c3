# A volume that was out of reach at a start made a node set its sound data aside

Kind: crash or hang. State: partly fixed.

**Found by** a model testing [an earlier fix](passing-read-error-deletes-the-log.md) on real nodes at 0b9e599.

**How it showed.** Three nodes started while every read of their data gave `EIO`. Each moved its log and state to `damaged/`. With the disks back all three were empty, and `status` advised a restore. So did an error of 200 ms just after the log had been checked.

**Cause.** Only the check of the log asked whether the disk works. Any other failed read, first that of `identity`, was damage at once.

**Fix.** Before data is set aside, the same damage must show at five openings in a row, and the log's disk must work after each. Otherwise the node goes on if it can, or exits.

**Tests.** `StartupRecoveryTest.aReadThatFailsOnceAfterTheLogIsOpenSetsNothingAside`, seen to fail without the fix, and `PassingReadErrorIT.aNodeWhoseWholeVolumeIsOutOfReachSetsNothingAside`, which is the tester's case.

**Cost.** Data that is really damaged is opened five times before it is set aside.

**What stays.** A damaged `identity` is now mended from its copy. An error of both files, on a disk whose log can be read, that outlasts the five looks is taken for a bad sector. Nothing is lost: the data waits whole in `damaged/` until a peer's state has matched its checksums, and can be moved back.
