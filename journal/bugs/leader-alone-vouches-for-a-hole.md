# Payments retired into a folder that only the leader had

Kind: loss. State: fixed.

**Found by** a model that tried to break c08fb66, which had brought it in.

**How it showed.** An archive was added late, and on the leader its URL led to a local folder. The payments retired from all three nodes, and went with that machine. A wrong key on the leader did the same.

**Cause.** Each node keeps ordinary log until it has seen it in its own archive. The rows that [fill a hole](late-archive-retires-nothing.md) were stored and read back by the leader alone.

**First fix.** Clusters of more than one node filled no hole, and retired nothing past it, so their disks grew again.

**Fix.** A local folder has no [identity](../archive-identity.md), so the leader takes it to be down. It also retires nothing until [a majority of the voters reach that place](stale-copy-passes-for-the-archive.md).

**Test.** `UnbrokenLogTest.nothingRetiresToAPlaceThatOnlyTheLeaderOfSeveralHasReached` and `aHoleIsFilledInAClusterOfSeveralToo`.
