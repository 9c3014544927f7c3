# After a rollback on a full disk, the embedded store gave one ID to two transactions

Kind: wrong answer. State: fixed.

**Found by** a model testing the clients at eca52f2.

**How it showed.** `rollback()` threw, the program went on and got the ID 2.11, and then crashed. After reopening another transaction got 2.11, and `snapshotAt` showed that one.

**Cause.** The new term's writer was usable though the term had not reached the disk, and an opening takes the term after the disk's.

**Fix.** A transaction whose term is not yet durable first makes it so, and throws if it cannot.

**Test.** `EmbeddedStoreTest.afterAFailedRollbackNoIdIsGivenInATermThatACrashWouldForget`, seen to fail without the fix.

**Cost.** An opening may flush once more.
