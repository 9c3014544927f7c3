# After a loss of all machines during a move, neither place restored to its end

Kind: hang. State: fixed.

**Found by** an independent tester (a model), on real nodes of 0.3.0 with a bucket.

**How it showed.** The old place said to use the new one. The new one said to run the move again, which needed a node.

**Cause.** After marking the old place, the move asked the nodes whether they had stopped writing, and failed if none answered.

**Fix.** Silent nodes get ten seconds to see the mark, and the move then ends. If the command dies too, it can be run again without a node, as the old place names the history and the new URL.

**Test.** `ArchiveMoveTest.aMoveThatHasClosedTheOldPlaceCanBeEndedWithoutANode` and `ArchiveOwnerIT.aCorrectedMoveIsEndedAfterEveryNodeIsLost`.

**Cost.** A move takes ten seconds longer while a node is down.
