# A client that ran on through a restore was told of a loss that was none

Kind: wrong answer. State: fixed.

**Found by** an independent tester (a model), on real nodes at 5069fe71. No release had it.

**How it showed.** A Java client reconnected to a node that was still empty, as all but one are after a restore. `onBreak` then called its last commit `LOST`, although the restore had kept it.

**Cause.** An empty node's greeting names no history and no ancestors. When that node later answered with the new epoch, the client took its own history for one that the restore had passed by.

**Fix.** A node refuses any head of an unrelated history. So if its greeting had no history, the client counts those of the heads that it has accepted as its ancestors. That also works with nodes of 0.3.0, which a second greeting would not.

**Test.** `CarryingHeadsTest.aNodeThatWasStillEmptyWhenItGreetedNamesOnlyWhatTheRestoreGaveUp` failed without the fix.

**Cost.** None.
