# A process that ended while the engine wrote a file never exited

Kind: hang. State: fixed.

**Found by** a model testing release 0.1.0, in a node, and another in a program with an embedded store.

**Cause.** A listener of RocksDB called into a JVM that had stopped, and RocksDB's exit handler waited for it. Version 0.2.0 made a failing
node end by `_exit`, which left restores, embedding programs and a node that is stopped while it starts.

**Fix.** Only a node has the listener, and it either closes its engine or ends by `_exit`.

**Test.** `ExitTest.aProgramEndsWhileItsStoresAreBeingFlushed`. At 9bd4e92 its program had not ended after a minute.

**Cost.** An embedded store no longer reads a compaction's output into the page cache.
