# Under another allocator every node crashed at its first merge

Kind: crash. State: fixed.

## Who found it

An independent tester (a model), on real nodes of release 0.5.0.

## How it showed

With jemalloc or tcmalloc in `LD_PRELOAD`, plain writes ended a node in that library. Three nodes ended together, since they compact at about the same time.

Without a preload the heap leaked instead. After 9, 19 and 30 compactions it held 7, 15 and 22 descriptions of tables.

## The cause

Both came from the hook through which RocksDB handed its compactions to [the merges in Java](../own-merges.md).
Java's default look-up gives glibc's own `malloc` even under a preload, and RocksDB freed the hook's answer with the preloaded `free`.
And the hook attached RocksDB's threads to the JVM for good, so the references that the Java binding leaves to a detach were never dropped.

## The fix

The merges and their hook are deleted. A node no longer changes how its process exits, either.

## The test

None is left to write, since no memory passes between Java's allocator and RocksDB's any more. The tester's scripts were run again on real nodes.

## What it cost

[The merges' gain](../own-merges.md#why-they-were-deleted).
