# Each repair left the node's old parts on the heap

Kind: crash or hang. State: fixed.

**Found by** an independent tester (a model), on real nodes.

**How it showed.** Each repair leaked about 55 MB, and a node with a heap of 512 MB exited after seven.

**Cause.** Armeria's static cache of routes kept each stopped server. So did the JVM, through a listener for its collections that was never removed.

**Fix.** The caches of routes are off, and the listener is closed with the operations port. Turning off the caches alone changed nothing.

**Test.** `DamagedReplicaIT.aNodeRepairsItselfOnceAReadHasMetAFlippedBit` counts the logs on the heap after a repair.

**Cost.** Each HTTP request and unary call looks up its route. That was not measured.
