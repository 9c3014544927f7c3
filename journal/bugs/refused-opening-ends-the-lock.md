# A refused second opening of an embedded store released its lock

Kind: promise. State: fixed.

**Found by** a model testing the clients at eca52f2, as a lead.

**How it showed.** In a test, another process then got past `tidemark.lock`. RocksDB's own lock comes later, and no damage was seen.

**Cause.** The refused opening closed its channel to the lock's file. That ends every lock that the process has on it.

**Fix.** A process keeps a list of the locks' files that it has open, and refuses without opening one again.

**Test.** `StoreFolderTest.aRefusedOpeningLeavesTheFolderLockedForOtherProcesses`, seen to fail without the fix.

**Cost.** None. Two class loaders have two lists, and are as before.
