# A node that knew of its damage was elected, and kept the lead

Kind: hang. State: fixed.

**Found by** a model testing storage at a67a63e.

**How it showed.** With one of five nodes down, a transaction on the damaged row was `UNAVAILABLE` through every node for 45 s, and `status`
named nothing.

**Cause.** The node stepped aside once, when it found the damage. Elections and hand-overs did not know of it.

**Fix.** It counts as stalled until it is repaired, so it stands last, is handed nothing and hands over. `status` names it. The repair [no
longer waits](shared-damage-empties-every-node.md) for all others to be up.

**Test.** `DamagedStateIT.aNodeThatAwaitsACopySaysSoAndLeavesTheLeadToOthers`. At 9bd4e92 it fails at its first check, that of `status`.

**Cost.** `status` does not count such a node among those that may fail, though it votes.

**A wrong turn.** The test first failed with the fix too. Its faulty disk, told to fail only the copy, also reported no free space, and
`status` rightly said that instead.
