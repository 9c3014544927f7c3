# `status` advised a restore from an archive that had been given up

Kind: promise. State: fixed.

**Found by** a model that tried to break [the archive's warning](hand-over-forgets-that-the-archive-is-ahead.md), on real nodes at e81c006.

**How it showed.** The archive was ahead, and two of three nodes got a new `url` and committed. The third came back with the old one, which stopped the cluster, and was switched off for good.
The cluster stayed stopped and said "restore from it", which would have lost all commits under the new `url`. It said the same when every node had a new `url` that was down. The manual said that a majority ends the stop.

**Cause.** The advice, written in three places, took the archive that a node had seen for the one in use. A warning names only its author.

**Fix.** There is one advice. It says not to restore if the cluster has gone on without that archive, and what ends the stop then: a new `url` that every node can reach, and a restart of the leader if the author is gone. The manual and the runbook agree.

**Not chosen.** Ending the stop by itself. A leader would have to drop the word of a follower that is gone once a majority finds nothing ahead, but nodes with empty mount points find just that.
They would then commit behind the real archive as soon as its one witness fails, with no change of leader. Nor can a warning be dropped for a new `url` that nobody has reached: it may be a copy of the old archive.

**Tests.** `ArchiveAheadTest.theAdviceAfterANodeHasComeAndGoneWithAnOldUrlLosesNothing` and `ClusterStatusTest.anyNodeThatFindsTheArchiveAheadMakesWritesImpossible`, seen to fail without the fix.

**Cost.** None that is new. Both stops still need an operator, who must know whether the `url` was changed.
