# A node with a small heap ran out of memory while it caught up on large jars

Kind: crash. State: fixed.

**Found by** an independent tester (a model), on real nodes, after [jars were moved into memory](damaged-jar-commits-wrong-results.md).

**How it showed.** A node with 341 MiB of heap missed 16 deployments of 20 MiB. While it caught up it exited with `OutOfMemoryError`, once on the drain's thread and once on the deployer's.

**Cause.** A dump of the heap had 284 MiB in reach. The window had 95 MiB of it, and another 63 MiB were generations that the window had long released. The deployer held them: it opened one snapshot, and kept it while it copied and loaded every version that the node lacked.
Release 0.3.0 did the same, but its loading was over before the window had moved far. Checking and packing each entry made it take seconds.

**A wrong guess.** The jars' entries were blamed first, and moved off the heap. Only 20 MiB of the dump were a jar.

**Fix.** `JarExchange` reads each piece from a snapshot of its own. Pieces are named by their hashes, so they need no common version.

**Test.** `JarLibraryTest.noSnapshotIsHeldWhileAVersionIsTakenFromTheState`.

**Cost.** None.
