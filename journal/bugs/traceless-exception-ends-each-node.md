# An exception without a stack trace on an application's thread stopped every node

Kind: crash. State: fixed.

**Found by** an independent tester (a model), on real nodes, in the [fix for parallel streams](parallel-stream-ends-each-node.md).

**How it showed.** A procedure parsed a member's document on a thread of its own. One bad document stopped a node, and each resend stopped the next.

**Cause.** A failure counted as a jar's only if its stack trace had a frame of that jar. Tidemark's own exceptions have no stack trace, and nor have those that the JIT compiler throws.

**Fix.** `OtherThreads.hasFailedInAJar` goes by the thread. The node shares only the common pool with applications, and there a failure is the node's only if its trace has the node's code and no jar's.

**Test.** `FailureHandlerTest.aFailureWithoutAStackTraceIsJudgedByItsThread`, seen to fail without the fix. The tester's case holds on three real nodes.

**What that missed.** A second tester showed on real nodes that one call could still stop every node. A jar's thread was known by its context class loader, and one that is made on the common pool, or without inherited thread-locals, has the system's. The test for that showed the opposite mistake too: a thread that one of the node's pools made during a procedure had the jar's loader, so its failure was only logged.

**The second fix.** `NodeThreads` marks a thread when it is made, if the nearest code on the maker's stack that is not a library's is the node's. A failure there always counts. An unmarked thread is a jar's if it has that loader or has run a jar's code, which the brakes report. In `NodeThreadsTest`, 9 of 13 cases failed without this.

**Not taken.** Halting only for marked threads. A mark is handed down, and the node's pools also grow from the common pool, which has none. A factory that marks would mean about 35 edits, and miss the libraries' pools. A mark that is simply inherited would reach a jar's threads through the JDK's one delay thread.

**What is left.** A jar's thread that lacks its loader, and fails before it has run any of the jar's code, still stops the node. Its whole task must be a method of the JDK or of Tidemark.

**Cost.** If one of the node's own timers fails in the common pool without a stack trace, that is now only logged.
