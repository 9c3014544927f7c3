# A roll call kept all that it copied on the heap, so a node that was far behind died at every start

Kind: crash or hang. State: fixed.

**Found by** a model testing the replication core at a67a63e. It still showed at 9bd4e92.

**How it showed.** A node missed 900 MB, and returned when there was no leader. It ran out of memory while copying, and again at each restart.

**Cause.** The copy carried no watermark. Entries that may be undone stay in memory, and are all loaded again at a start.

**Fix.** Each reply carries the source's watermark, and the copier commits up to it, so entries are applied and leave memory as under a leader.

**Test.** `RejoinTest.whatARollCallCopiesLeavesMemory`, which failed before the fix.

**Cost.** One more field in the peer protocol.
