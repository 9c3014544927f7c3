# A node with an empty disk forgot a client's head at a restart

Kind: loss. State: fixed.

**Found by** an independent tester (a model), on real nodes of 0.3.0.

**How it showed.** Two nodes lost their disks, were shown a signed head, and were restarted. When the lagging third returned, `recover` gave up the
write without naming it.

**Cause.** Whole heads were saved only once the log said that no node of 0.2.0 was left, which an empty log cannot say. The bare ID that stands in for
them is saved only for the log's own history, and an empty log has none.

**Fix.** A node saves whole heads also while its log is empty, and whenever one of them came from a client.

**Test.** `ShownHeadsTest.aNodeWithAnEmptyDiskKeepsAHeadThroughARestart`.

**Cost.** A node that is still empty must be emptied again to go back to 0.2.0.
