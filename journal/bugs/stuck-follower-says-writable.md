# A follower that refused writes for its lag reported that it took them

Kind: promise. State: fixed.

**Found by** the full check at 54b15f1, on a busy machine.

**How it showed.** `CutOffIT` waited until every node was writable, and its first put got "this node is far behind the leader, or stuck".

**Cause.** The status left out that reason to refuse. Also, a follower counts as stuck only after a second without progress, so one that has just returned can be writable and refuse a moment later. The nodes' logs were not kept, so it is not known which of the two the test met.

**Fix.** `writable` is false while the node refuses. The tests' shared cluster waits until every node has reached the leader's watermark.

**Test.** `RecentRightsTest.aFollowerThatRefusesWritesForItsLagDoesNotReportThatItTakesThem`, seen to fail without the fix.

**Cost.** None.
