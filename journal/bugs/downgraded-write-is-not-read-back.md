# A caller without a token did not read its own write back

Kind: wrong answer. State: fixed.

**Found by** an independent tester (a model), on real nodes. A unary gRPC client set `ahead_of_reads` on a write with `WAIT_PENDING`, for which the flag means nothing, and then read on the same follower.

**Cause.** Such a write now waits for its commit, since the node could keep no notice for it. That gave the flag its meaning, so the follower answered before its own reads showed the write. No release had this.

**Fix.** The node clears the flag when it changes the wait. The rule moved from the server into `PendingWrites`.

**Test.** `PendingWritesTest.aWriteThatCannotBeAnsweredAsPendingWaitsUntilThisNodesReadsShowIt`, seen to fail without the fix.
