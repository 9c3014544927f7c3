# A neighbour's checkpoint was refused when the lead had just moved

Kind: promise. State: fixed.

**Found by** `drill design-size` on [seven machines](../release-on-seven-machines.md#the-second-visit), in two of six tries.

**How it showed.** An empty replica logged that its neighbour's checkpoint "is not known to be of this node's history". It then copied from another region, at 115 to 150 MB a second in place of 200 to 290.

**Cause.** A checkpoint from an earlier term, beyond the node's own log, may be of a history that a recovery gave up. So only the leader's own was taken. A checkpoint needs a flush of some seconds, and any election meanwhile made it such a one. The refusal counted against the neighbour.

**Fix.** The node asks the leader for its log's position at that place, as it does for the archive's end, and takes the checkpoint if the ID and the hash agree. Release 0.5.0 answers that question too.

Asking the neighbour for a newer checkpoint was not built. It costs another flush, and fails again while the lead keeps moving.

**Test.** `TransfersTest.aNeighboursCheckpointFromBeforeAnElectionIsTakenOnTheLeadersWord`. `nothingIsFetchedOfACheckpointThatOnlyTheLeaderCouldVouchFor` still has the other history refused.

**Cost.** Half a second before such a copy begins. If the leader cannot answer, it takes 5 s until the next source is asked.
