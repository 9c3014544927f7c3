# A leader that can read none of its log, and has no successor, feeds no follower

Kind: crash or hang. State: open.

**Found by** the model that made [such a leader hand over](unreadable-log-keeps-the-lead.md), by reading. Another showed it in the simulator. It has not been run on real nodes.

**How it shows.** Of three voters one is down, and one is behind by more than the leader has in memory. Every read of the leader's log fails. The follower does not catch up, so nothing commits. Nothing is lost.

**Cause.** No other voter could lead. A follower is sent for a checkpoint only if its entries have been trimmed, and nothing is trimmed while no segment answers, as the disk may come back.

**Weighed, and not tried.** Sending it for a checkpoint without trimming would mend it, if the entries after the checkpoint are still in memory. That is a new case in replication, and too late for this release.

**Test.** `StalledDiskTest.orFromItsStateIfItCanReadNoneOfItsLog` is expected to fail. `aLeaderFeedsItsOnlyFollowerFromItsDisk` is the same without the fault.
