# A sector that could not be read blocked a row for the whole cluster, or stopped the node at every start

Kind: hang. State: fixed.

**Found by** three models at a67a63e, testing storage, testing the core and following other systems' bug reports.

**How it showed.** With `EIO` under the leader's state, transactions on that row were refused everywhere, and the leader called itself
ready. In the log, it ended the process.

**Cause.** Only a bad checksum counted as damage.

**Fix.** So does `EIO` from a read; from a write or a sync it still stops the node. The log tries three times, then loses only the records
in that block, and never takes them for a torn tail. A feed that meets a damaged record now ends with `UNAVAILABLE`, so that its client goes
to another node. It had said "internal error".

A tester later saw one exit with 70 at an unreadable tail of the log. On three real nodes, a bad last block stopped none: not the leader, a follower that was killed or stopped, or a leader that was read from.
Only a new segment's first block did, which the writer reads back just after syncing it. That counts as a failed write, and was left so.

**Test.** `DamageTest.aSectorThatCannotBeReadIsReportedEvenInTheLastWrite` and `aSectorThatCannotBeReadCostsOnlyItsOwnRecords`, the engine's
`EngineFailuresTest` and `DamagedStateIT.aFileThatCannotBeReadIsRepaired` fail at 9bd4e92. The front's `EngineFailuresTest` fails without its line.

**Cost.** A disk that loses a sector of every new copy has its node fetch one after another. Neither Java nor RocksDB gives the error's
number, so it is known by its text.
