# A given-up member's list of boots stopped the recovered cluster

Kind: hang. State: fixed.

**Found by** an independent tester (a model).

**How it showed.** A node rebooted twice while the best remaining disk was away, and then lost its own disk. A recovery left out the only member that had seen those reboots. When that member returned, the emptied node took its own disk for an old one, and nothing committed until a second `recover`.

**Cause.** A boot is numbered one above the highest that the answering nodes know. A recovery made terms jump, but not boots.

**Fix.** A node that takes a recovery's order raises its boot's count by 1,000, or as far as the date says, and calls the roll afresh under that number. The boot's random half stays, so that its peers do not take it for a restart and call their recoveries off. No roll call can end without a member unless it has the order, so all that it confirms have jumped.

**Ruled out,** by reasoning. Ignoring senders of an earlier epoch is not enough, since one may catch up and repeat what it saw. Numbering every boot by the date would hide an old disk from peers that know a later boot of it.

**What is left.** A node that joins after the recovery does not jump. Such a return can still unconfirm it, and the leader then confirms it again. Nothing jumps while a node of 0.3.0 takes part.

**Test.** `GivenUpMemberTest`, which was expected to fail until this fix.

**Cost.** A recovery takes one more sync on each node.
