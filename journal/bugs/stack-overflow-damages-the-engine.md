# A stack overflow in an application left the engine half changed

Kind: loss. State: fixed.

**Found by** an independent tester (a model), on real nodes.

**How it showed.** A query read a row at each level of a recursion, and went too deep. Afterwards its node found a Committed row absent, and an add through that node reset the row on all replicas. With other tables the node no longer stopped, as it waited for the engine's lock.

**Cause.** A read runs on the application's thread, where it fills caches and takes locks. Java can throw `StackOverflowError` at any call, also between the steps that move a bucket's bytes, or in the release of a lock. In the embedded store, the caller's thread also sequences and commits.

**Fix.**

- Each way into the store first [asks for room on the stack](../stack-room.md): the operations of a transaction, a snapshot, a read rule's reader, the record's index, the retired record, and the embedded store's calls.
- A full heap can break off a change too. The hot cache then stops using that 256th of its buckets. The cache of large values names an entry only once it is whole.
- An embedded store whose sequencer or commit is broken off by an error refuses all further calls, as a node would halt.
- A procedure that catches an error from `tx.attempt` fails, since that call is neither kept nor undone.

**What is left.** An application that overflows inside the first use of one of the JDK's or a library's classes makes that class unusable until a restart. That is Java's rule, and no store code is on the stack then. It gives errors and no wrong answer.

**Tests.** `StackOverflowTest` runs reads, transactions, commits and rollbacks at every depth. Without the fix, two of its cases hung in `Database.close`. `HotCacheTest`, `ValueRingTest` and `BrokenWriterTest` have a case each for the other errors.

**Cost.** Each check takes about 65 ns, so a transfer's executor needs roughly half a microsecond more. A procedure has 64 KiB less stack.
