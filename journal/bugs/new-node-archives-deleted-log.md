# A node that started empty archived again what the retention had deleted

Kind: promise. State: fixed.

**Found by** an independent tester (a model), on real nodes of 0.4.0.

**How it showed.** Under a retention, a node that started empty uploaded all old log that it had got from its peers. It lagged for about a minute, and `status` called a sound archive failing. Nothing was lost.

**Cause.** With no bookmark, the node began at the start of its own log. The retention's record excused a hole behind a node, but not one ahead of it, which it filled.

**Fix.** At a hole ahead, the node goes on from where the retention has recorded its deleting.

**Test.** `ArchiveRetentionTest.aNodeWithNoBookmarkDoesNotWriteAgainWhatTheRetentionHasDeleted`, which failed before.
