# A node repaired its state from a member that `recover` had given up, and threw its own sound log away

Kind: loss. State: fixed.

**Found by** a model testing the core on real nodes at f571b86.

**How it showed.** B held commits that `recover A K` gave up, and returned. A lost a file of its state, fetched B's checkpoint, and reset its log to that
dead history. The writes that were Committed since the recovery were then on K alone, and nothing committed.

**Cause.** A source was chosen by sequence number alone. Whatever is in an engine was taken to be committed in the one history that there is, which a recovery ends.

**Fix.** A checkpoint is refused before it is fetched, and again before it is installed, if its terms differ from the node's own log where both have entries.
One that lies beyond the log must also be of the node's present term, or come from the member whose log it copies. That covers an empty or lagging node,
whose log fits both histories.

**Tests.** `LossyRecoverTest.noNodeTakesTheStateOfAMemberThatWasGivenUp` for the rule, and `TransfersTest.nothingIsFetchedOfACheckpointThatOnlyTheLeaderCouldVouchFor`. Both were seen to fail without the fix.

**Cost.** Just after an election, a follower's checkpoint may still be of the earlier term, and the copy then comes from another node.

**Ruled out.** Having a withdrawn member refuse to give. It withdraws only once it hears the new leader.
