# A leader that knew the archive to be ahead handed over, and its successor committed

Kind: loss. State: fixed.

**Since 0.3.0.** The warning and the majority's say are gone. The archive's heads are [floors](../floors.md), which are kept on disk until an operator names them. See `ArchiveAheadTest.theFindingOutlastsARestartOfAllOtherNodesAtOnce` and `aMajorityThatFindsNothingInTheArchiveDoesNotOverruleAnAbsentNode`. The rest of this page describes 0.2.0.

**Found by** a model that tried to break [the followers' word on the archive](unaware-node-is-elected-behind-the-archive.md), on real nodes at 0b9e599.

**How it showed.** All three machines went back to images, and only one reached the archive. The operator stopped that one and then the leader, for the restore that `status` advised.
The leader handed over, and in the 2 s until it exited its successor committed 98 writes, one under an ID that the archive had. Until then the other follower had called itself writable, and served committed reads.

**Cause.** Only the leader kept what a follower had seen in the archive, and only for its term.

**Fix.** A leader's heartbeats name the member that found the archive ahead. Each follower keeps that, serves nothing, and repeats it in its acknowledgements to any later leader.
A leader ends it once that member, or a majority of the voters, has read the archive's end and found nothing ahead, as after a new `url`. A restore stops every node, and so ends it too.
A leader without a lease starts no warning, because what it lacks may be its successor's commits.

**What is left.** The warning is kept in memory. If every node that has it stops at once, a majority that starts without the archive commits while the node that saw it is away.
To wait instead would let an archive's outage stop a cluster. `ArchiveAheadTest.andARestartOfAllAtOnce` is the known issue.
And a node that has never noted any progress of the archive takes an empty mount point for a new archive, which cannot be told from a new `url`. A majority of those ends the warning, once its author is away and the leader changes:
`andAHandOverAmongNodesThatHaveFoundAnEmptyArchiveAllAlong`. Without the majority's say, a new `url` could not be given node by node once the author is lost.

**Not chosen.** Refusing the hand-over, as an election forgets just as much. Storing the ID as each node's last sight of the archive: a node that already has a new `url` would store the old archive's end under it.

**Tests.** In `ArchiveAheadTest`, `theWordOutlastsItsAuthorAndAHandOver`, `andARestartOfEachOtherNodeInTurn` and `aFollowerThatWasToldServesNothing` failed before.
`aNewArchiveEndsItThoughItsAuthorIsGone`, `andSoDoesItsAuthorForGood` and `aDeposedLeaderThatLacksItsSuccessorsCommitsStopsNothing` guard a sound cluster. On real nodes the successor now commits nothing, and a new `url` on the two that remain lets them go on.

**Cost.** Two fields in peer protocol 7. After a new `url`, writes need the warning's author or a majority to have reached it, or all nodes to have been stopped at once.
