# A leader that awaited an archive that was down kept its office

Kind: crash or hang. State: fixed.

**Since 0.3.0.** No leader waits for the archive, so the hand-over is gone. Only a roll call does, by the rule of [floors](../floors.md). See `ArchiveAheadTest.neitherAnElectionNorARebootedFollowerWaitsForTheArchive`. The rest of this page describes 0.2.0.

**Found by** a model that tried to break [the wait for the archive](late-node-takes-a-recovery-for-history.md), on real nodes at 8de3a2a. That fix caused it, and stays, as it ended a loss.

**How it showed.** In a cluster that had once been recovered, the archive went down, and a node with a new disk caught up and was elected. None of 40 payments committed in 40 s, though the two others knew that the archive was not ahead.
It ended when the archive came back. By the manual, a restart of that node ends its wait too.

**Cause.** The write path refused to go on, but consensus was not told, and so did not hand over.

**Fix.** Acknowledgements [say what each follower knows](unaware-node-is-elected-behind-the-archive.md). A leader that has awaited the archive for 4 s hands over, if a follower has read its end since the recovery,
or a majority has been restarted. The lead never goes to a node that awaits it too, so it stays put if all do. A leader that knows the archive to be ahead stays as well.

**Test.** `ArchiveAheadTest.aLeaderThatAloneAwaitsTheArchiveHandsOver`, which failed before, and `theLeadStaysWhereItIsIfAllAwaitTheArchive`. The simulator's one switch became the node's whole view of the archive.
On real nodes, the node with the new disk handed over after 4.0 s, and a write committed.

**Cost.** Writes wait for those 4 s, which keep a slow look at the archive from moving the lead at every start.
