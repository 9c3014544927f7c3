# Nodes with a damaged state emptied themselves before they had a sound copy

Kind: loss. State: fixed, but for [damage to every state](every-state-is-damaged.md).

**Found by** the project's own manual, which admitted it, and then a model that reproduced it at a67a63e.

**How it showed.** Each of three nodes had one flipped bit. All set their logs and votes aside with their states, and only a backup helped.
With two of three, the commits that only their logs held were gone.

**Cause.** Damage to the state was handled as the loss of the disk. That made the node unconfirmed, so damage that a read had found was
mended only when all others were up, and in a cluster of one or two never.

**Fix.** The log and the vote stay. If the log reaches back to the start, the state is rebuilt from it. Otherwise the node votes and takes
entries on an empty engine, serves nothing, and fetches a peer's state. The old one goes only when that has matched its checksums.

**Test.** In `DamagedStateIT`: `whereEveryStateIsDamagedEachIsRebuiltFromALogThatIsWhole`,
`aMajorityWithDamagedStatesKeepsTheCommitsThatOnlyItsLogsHold` and `aClusterThatCanSpareNoNodeRepairsWhatAReadFinds`. All fail at 9bd4e92.
The simulator does not run a node without a state.

**Cost.** A repair needs room for a second state, or [makes it](no-room-for-a-second-state.md). The node closes its connections for a moment
at the end.

**A wrong turn.** A node without a state [no longer knew who was revoked](stateless-node-forgets-revocations.md).
