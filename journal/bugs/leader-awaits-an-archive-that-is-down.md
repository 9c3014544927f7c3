# A leader that awaits an archive that is down keeps its office

Kind: crash or hang. State: open.

**Found by** a model that tried to break [the wait for the archive](late-node-takes-a-recovery-for-history.md), on real nodes at 8de3a2a. That fix caused it, and stays, as it ended a loss.

**How it showed.** In a cluster that had once been recovered, the archive went down, and a node with a new disk caught up and was elected. None of 40 payments committed in 40 s, though the two others knew that the archive was not ahead.
It ended when the archive came back. By the manual, a restart of that node ends its wait too.

**Cause.** The write path refuses to go on, but consensus is not told, and so does not hand over.

**Left to try.** Hand over if the leader only awaits the archive. It must not if it knows the archive to be ahead, as the next leader may not know.

**Test.** `ArchiveAheadTest.aLeaderThatAloneAwaitsTheArchiveHandsOver` is a known issue. The simulator has one switch for both cases, and a fix needs two.
