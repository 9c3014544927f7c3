# A lagging node with no room for a second state waited for an operator

Kind: hang. State: fixed.

**Found by** a model reviewing the assumptions of release 0.1.0.

**Cause.** The old state went only after the new one was whole.

**Fix.** The node first reads the peer's checkpoint through without storing it. If it matches its checksums and all other voters are up, the
node deletes its own state, keeps its log and vote, and fetches the copy. Nodes take turns by the clock, so that two do not give up their
states for each other's.

**Test.** `FullDiskIT.aLaggingNodeWithNoRoomForASecondStateGivesUpItsOwn` fails at 9bd4e92.
`TransfersTest.roomIsMadeOnlyForAStateThatHasMatchedItsChecksums` and `RepairTest` have the conditions.

**Cost.** Such a copy crosses the link twice.
