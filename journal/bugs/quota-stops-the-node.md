# An exhausted quota, or a disk that filled during an install, stopped the node

Kind: crash. State: fixed.

**Found by** two models at a67a63e, one testing storage and one recording clients under faults.

**Cause.** The engine knew only `ENOSPC`, and only the drain waited for room. RocksDB also never resumes after `EDQUOT`.

**Fix.** `Mishap` sorts every thread's failure in one place. After a full disk, the node opens its storage again once there is room. No call
shows what a quota allows, so it writes a file of 8 MiB to find out.

**Test.** `FullDiskIT.aNodeServesReadsWhileItsQuotaIsExhaustedAndWritesAfterwards` and
`aDiskThatIsFullJustAsACheckpointIsInstalledIsWaitedFor`, and the engine's `EngineFailuresTest`. All fail at 9bd4e92.

**Cost.** The node may close its connections as it resumes. An embedded store must be opened again after a quota.
