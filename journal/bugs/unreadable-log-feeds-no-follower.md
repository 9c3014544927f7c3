# A leader that can read none of its log, and has no successor, feeds no follower

Kind: crash or hang. State: fixed.

**Found by** the model that made [such a leader hand over](unreadable-log-keeps-the-lead.md), by reading. Another showed it in the simulator. It has not been run on real nodes.

**How it shows.** Of three voters one is down, and one is behind by more than the leader has in memory. Every read of the leader's log fails. The follower does not catch up, so nothing commits. Nothing is lost.

**Cause.** No other voter could lead. A follower is sent for a checkpoint only if its entries have been trimmed, and nothing is trimmed while no segment answers, as the disk may come back.

**Fix.** After eight failed reads in a row at one place, which take as many seconds, that follower's heartbeats name a base beyond it. The follower then fetches a checkpoint, as if the entries had been trimmed. No message changes, so a follower of 0.2.0 does the same.

**Test.** `StalledDiskTest.aLeaderThatCanReadNoneOfItsLogFeedsItsOnlyFollowerFromItsState` was a known issue. `aLeaderFeedsItsOnlyFollowerFromItsDisk` is the same without the fault.
