# Over gRPC, a read lacked its connection's undone write in silence, and `transact` swallowed the notice

Kind: wrong answer. State: fixed.

**Found by** a model testing a67a63e.

**How it showed.** A Pending write was rolled back, and the next read on that connection gave the older value.

**Cause.** Only HTTPS kept a record of Pending writes, and `transact` took the notice for a lost race.

**Fix.** 0.2.0 had mended both. The record is now [one class](../own-writes.md) for all interfaces.

**Test.** `CutOffIT.aWriteThatBecomesInvalidIsShownNowhereAndItsConnectionIsToldOnce` and
`ReadsTest.aTransactionDoesNotSwallowTheNoticeOfAnInvalidWrite`. They were read and run, but not with the fix removed.

**Cost.** None.
