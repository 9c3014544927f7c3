# A disk that filled twice left a node closing its state for ever

Kind: crash or hang. State: fixed.

**Found by** an independent tester (a model), on a real node whose syncs failed at random.

**How it showed.** The node said that it would open its storage again, closed its client port, and stayed so. `SIGTERM` did not end it.

**Cause.** RocksDB's close did not return. If an atomic flush fails at the sync of its folder, RocksDB leaves its write buffers marked as being flushed. To resume after a full disk it flushes again, and that flush waits for the first one for ever.
I found that by failing each of the folder's syncs in turn. The failed write of the `MANIFEST`, which the tester's case began with, plays no part.

**Fix.** A node no longer lets RocksDB resume once its writes have stopped (`NodeListener`). It opens its storage again when there is room, as it always did after an exhausted quota.
Besides, the engine waits only 30 s for a close, and then throws an `Error`, at which a node exits with code 70.

**Failed tries.** Cancelling the background work before the close does not wake the waiting flush. The process cannot open the files again while RocksDB holds their lock.
Refusing only the resumption after a folder's sync is not possible, since the Java binding fails on that reason before it asks the listener.

**The embedded store** at first still let RocksDB resume, as it could not open itself again. Two more cures were tried, with a program that used only RocksDB 11.8.1:

- Cancelling the background work, with and without `avoid_flush_during_shutdown`, ends the resumption but not its flush. The close still hung, and so did `System.exit`. Such a process must be killed.
- By my reading, that flush wakes only when another one ends. So I tried to queue a second before cancelling. RocksDB refuses any flush while its writes are stopped.

It now has the node's cure. The Java binding has no call to resume by hand, and RocksDB's resumption can only be refused as a whole. To refuse it and no more would have left a program that repeats its commit, as the manual says, repeating it for ever after any full disk.
So the store keeps a commit's batches until they are flushed (`Resumption`). The next commit that can write 8 MiB opens the engine again, and applies them again. That was long thought too large, but the sequencer reads only the window, and a snapshot already refuses an engine that is behind it.
By reasoning it also cures an exhausted quota that RocksDB meets, after which a program had to close the store and lose what was pending. The test's quota does not show that, since it passes without the opening too. It costs the snapshots that are open then.

**Tests.** `FullFolderIT`, seen to fail without the fix. `DatabaseTest.aCloseThatHangsIsAnErrorWhichStopsANode` covers the limit.

**Cost.** After any flush that has met a full disk, a node resumes 6 to 12 s after there is room, and closes its connections to do so. With ample room it used to take up to 5 s and keep them. The binding prints an `IllegalArgumentException` into the log each time.
A close that is merely slower than 30 s ends the process, which costs a replay.
