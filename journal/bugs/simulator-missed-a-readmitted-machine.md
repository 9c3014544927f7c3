# The simulator did not notice a roll call that confirms a removed machine

Kind: test. State: fixed.

**Found by** the model that planted bugs in the change of members. It dropped the patch, as no seed caught it.

**Cause.** Such a node cannot stand, and its vote counts for nobody, so no answer was ever wrong. Nothing checked the rule itself.

**Fix.** A new check, `LEFT_FOR_GOOD`: a machine that starts unconfirmed after two Committed lists have left it out is never confirmed.
That alone caught it in one seed of 10,000, so a new fault reboots a machine soon after its removal.

Then no seed caught it, which showed a bug in [ordered boots](../ordered-boots.md). Nobody records the boot of a machine that has left, so its roll call
waited for its peers' disks, and no longer said that it is not a member. It now checks that first.

**Test.** `testing/sim/plant-bugs removed-node-passes-roll-call`; [planted bugs](../planted-bugs.md) has the seed.
`MembershipTest.aRemovedMachineThatRebootsIsNotConfirmedAndSaysWhy` failed before that last change.

**Cost.** None.
