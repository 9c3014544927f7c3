# A feed on a cut-off or stalled node was silent

Kind: hang. State: fixed.

**Found by** a model testing a67a63e.

**How it showed.** No page and no error came, or `TOO_OLD` though other nodes had the position.

**Cause.** The node did not say that it was stuck, and the client took one node's word.

**Fix.** 0.2.0 had mended it. The feed fails with the reason, and the client tries every node.

**Test.** `CutOffIT`, `StalledDiskIT` and `FeedTest.aFeedGoesOnAtTheOneNodeThatKeepsItsPosition`. It was not run with the fix
removed.

**Cost.** None.
