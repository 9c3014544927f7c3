# A backup was restored on one node of a cluster that had already started, and the others served without it

Kind: loss. State: fixed.

**Found by** a model testing a67a63e. `status` then advised emptying the restored node.

**Cause.** Nothing told two unrelated histories apart.

**Fix.** Version 0.2.0 had mended it twice over. `restore` needed the node's founding permit, which the first start had spent; since [permits went](../founding.md), it goes by the folder's history and the logbook. And every message
says where its sender's history was restored, so a node of another history is named, and neither counts nor is overwritten.

**Test.** `LostDisksTest.aNodeThatWasRestoredIntoARunningClusterIsNamedAndNeitherCountsNorIsOverwritten`.

**Cost.** None now.
