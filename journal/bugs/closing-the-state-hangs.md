# A disk that filled twice left a node closing its state for ever

Kind: crash or hang. State: partly fixed; the rest is a [known issue](../../docs/known-issues.md#open-bugs).

**Found by** an independent tester (a model), on a real node whose syncs failed at random.

**How it showed.** The node said that it would open its storage again, closed its client port, and stayed so. `SIGTERM` did not end it.

**Cause.** RocksDB's close did not return. By reasoning, it waits for a recovery from a full disk that has itself failed.

**Fix.** The engine waits 30 s for that call, and then throws an `Error`. A node exits with code 70, and its service manager starts it again. An embedded store's `close` throws.

**Ruled out.** The Java binding cannot end that recovery, and the process cannot open the files again while RocksDB holds their lock.

**Test.** `DatabaseTest.aCloseThatHangsIsAnErrorWhichStopsANode` covers the limit. Only the tester's case makes RocksDB hang.

**Cost.** A close that is merely that slow ends the process too, which costs a replay.
