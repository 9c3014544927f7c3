# Asking for room on the stack

An application's recursion could [end inside the engine](bugs/stack-overflow-damages-the-engine.md). Java has no call that tells how much stack is left.

| Option | Result |
| --- | --- |
| Make every change safe against an error at any call | Not possible for locks: the `finally` that releases one is a call too |
| Halt the node when an error passes through the engine | Any member with such a query could stop every node |
| Read on another thread | Two thread switches for each read. Not built |
| Recurse 4,096 calls deep before each operation | 27 µs, and the depth in bytes varies fourfold with the compiler |
| Call a generated method with 8,192 local variables | 65 ns once compiled, and 3.4 µs before. Chosen |

The figures are from a loop on a busy machine, with Java 25.

The last works because HotSpot must be able to turn any compiled frame back into an interpreter's frame, and so checks on entry that the larger one would fit. Only a method with a place for that, here a check for null, has to. With the interpreter, each compiler, and on a virtual thread, the call threw with about 64 KiB left. The method is called through a handle that is no constant, so that its callers do not inherit the check.

The 64 KiB are an estimate with a wide margin: a read is some forty frames deep, and the first one also loads classes. RocksDB's native code runs in the further 80 KiB that the JVM always keeps. The embedded store asks for 96 KiB, since it runs transactions of its own and of other callers, whose operations ask again.

The program's own procedures no longer ask when a node's executor proposes them, as they have no deep recursion. That is [5% of a run](rows-in-their-batches.md#the-rest-of-a-run).

No specification promises this behaviour. `StackOverflowTest` is there to fail on a JVM that drops it.

## Details moved from the manual

These held at 0.5.0, when the manual was shortened to what a user acts on.

From [transactions.md](../docs/transactions.md), "The embedded store":

- After a full disk, a repeated `commit()` may need `memoryBytes` of room, at most 1 GiB. After an exhausted quota the store must be opened again. A `rollback()` that fails on the disk has still undone the pending transactions, and new ones throw until the disk works.
- Each call needs 96 KiB of free stack, and otherwise throws `StackOverflowError` and changes nothing.
