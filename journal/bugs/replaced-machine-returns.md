# A replaced machine voted again, or answered a roll call, in three ways

Kind: loss. State: fixed.

**Found by** models testing a67a63e: its edge cases, the operator's tools, and earlier leads.

**How it showed.** After `replace`, a write that the new machine helped to commit turned Invalid when the old machine met:

1. a node that restarted before it had flushed the revocation;
2. any node with the old address, if `replace` ran in a folder that did not know the old machine's present certificate;
3. a node that was put back from an image older than the replacement, whose roll call it answered.

**Cause.** A voter was a name. Only the revocation of a serial number, as each node's own flushed state knew it, kept the old machine out.

**Fix.** Version 0.2.0 had already mended all three, with [members in the log](../members-in-the-log.md): the successor is a new
generation, whatever is revoked, and a roll call goes by the most advanced log that answers. The three reproductions were run again on real
nodes at 9bd4e92, and each reached its trigger and kept the write.

In case 2 the old certificate still stays valid, though it counts for nothing, so `replace` and `member remove` now say that they revoked those "from this folder".
`cert revoke --serial` ends any other.

**Tests.** `MembershipTest.aReplacedMachineElectsNobodyAndCommitsNothing` (1 and 2: the simulator revokes nothing),
`MembershipTest.anOldDiskThatStillListsTheReplacedMachineLearnsBetterInItsRollCall` (3), and `ReplacedMachineIT`. Random seeds catch the planted
`members-from-flushed-state` (1), `replaced-machine-votes` (2), and `roll-call-of-own-list` and the new `replaced-machine-answers` (3).

**Cost.** None now.
