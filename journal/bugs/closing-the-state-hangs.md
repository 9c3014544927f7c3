# A disk that filled twice left a node closing its state for ever

Kind: crash or hang. State: partly fixed; the rest is a [known issue](../../docs/known-issues.md#open-bugs).

**Found by** an independent tester (a model), on a real node whose syncs failed at random.

**How it showed.** The node said that it would open its storage again, closed its client port, and stayed so. `SIGTERM` did not end it.

**Cause.** RocksDB's close did not return. If an atomic flush fails at the sync of its folder, RocksDB leaves its write buffers marked as being flushed. To resume after a full disk it flushes again, and that flush waits for the first one for ever.
I found that by failing each of the folder's syncs in turn. The failed write of the `MANIFEST`, which the tester's case began with, plays no part.

**Fix.** A node no longer lets RocksDB resume once its writes have stopped (`NodeListener`). It opens its storage again when there is room, as it always did after an exhausted quota.
Besides, the engine waits only 30 s for a close, and then throws an `Error`, at which a node exits with code 70.

**Failed tries.** Cancelling the background work before the close does not wake the waiting flush. The process cannot open the files again while RocksDB holds their lock.
Refusing only the resumption after a folder's sync is not possible, since the Java binding fails on that reason before it asks the listener.

**Left.** An embedded store cannot open itself again, so it still lets RocksDB resume. Two more cures were tried, with a program that used only RocksDB 11.8.1:

- Cancelling the background work, with and without `avoid_flush_during_shutdown`, ends the resumption but not its flush. The close still hung, and so did `System.exit`. Such a process must be killed.
- By my reading, that flush wakes only when another one ends. So I tried to queue a second before cancelling. RocksDB refuses any flush while its writes are stopped.

The node's cure was weighed and not built. The store would have to keep all that it has not flushed, open the engine again and apply that again. As RocksDB's resumption can only be refused as a whole, every full disk that its flush meets would then end the program's open snapshots, and its reads until the opening succeeds. That fault is far more common than this one.

**Tests.** `FullFolderIT`, seen to fail without the fix. `DatabaseTest.aCloseThatHangsIsAnErrorWhichStopsANode` covers the limit.

**Cost.** After any flush that has met a full disk, a node resumes 6 to 12 s after there is room, and closes its connections to do so. With ample room it used to take up to 5 s and keep them. The binding prints an `IllegalArgumentException` into the log each time.
A close that is merely slower than 30 s ends the process, which costs a replay.
