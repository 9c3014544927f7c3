# A late take-over let a revoked bank back in

Kind: security. State: fixed.

**Found by** an independent tester (a model), on real nodes.

**How it showed.** A bank was revoked on the old cluster between the restore and `archive take-over`. The archive had the revocation, and the bank paid on the new cluster.

**Cause.** Only the restore read the archive's revocations, and it did so before loading the state.

**Fix.** A take-over commits those that the cluster lacks before it returns. For 30 days each node also looks for more once a minute, since the parent may revoke until it stops.

**Test.** `ArchiveOwnerIT.aParentWithoutItsArchiveIsToldByItsSuccessorWhichTakesItsLastRevocation`.
