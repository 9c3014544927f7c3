# An exception without a stack trace on an application's thread stopped every node

Kind: crash. State: partly fixed.

**Found by** an independent tester (a model), on real nodes, in the [fix for parallel streams](parallel-stream-ends-each-node.md).

**How it showed.** A procedure parsed a member's document on a thread of its own. One bad document stopped a node, and each resend stopped the next.

**Cause.** A failure counted as a jar's only if its stack trace had a frame of that jar. Tidemark's own exceptions have no stack trace, and nor have those that the JIT compiler throws.

**Fix.** `OtherThreads.hasFailedInAJar` goes by the thread. The node shares only the common pool with applications, and there a failure is the node's only if its trace has the node's code and no jar's.

**Test.** `FailureHandlerTest.aFailureWithoutAStackTraceIsJudgedByItsThread`, seen to fail without the fix. The tester's case holds on three real nodes.

**Open.** A second tester showed on real nodes that one call can still stop every node. A jar's thread is known by its context class loader, and one that is made on the common pool, or without inherited thread-locals, has the system's. Marking the node's own threads would be surer. That was not tried, for lack of time. `FailureHandlerTest.aJarsFailureOnAThreadWithoutItsLoaderStopsNoNode` is expected to fail.

**Cost.** If one of the node's own timers fails in the common pool without a stack trace, that is now only logged.
