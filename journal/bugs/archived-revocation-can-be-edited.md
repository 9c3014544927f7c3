# An edited revocation let a bank back in

Kind: security. State: fixed.

**Found by** an independent tester (a model), on 0.3.0.

**How it showed.** A holder of the archive's key rewrote the revocation of one bank to name another. `sync` and the restore passed, and the first bank committed a write.

**Cause.** Revocations were not signed, and nothing compared one with its name.

**Fix.** An object's name is a hash of whom it revokes, and every reader now checks that. An edited one is passed over for its twin, and nodes write it again. That also protects the unsigned ones of earlier releases.
Nodes now sign revocations, and `sync` fails for an unsigned one that the cluster does not have.

A restore cannot tell one that was added from one of 0.3.0. To apply it may shut a bank out for good, and to drop it may let a thief in. So it takes an unsigned one only if the restored state or the cluster's folder has it too, and otherwise refuses and names it.
A running node [still applies one](archive-key-forges-a-take-over.md). No signature helps against whoever can delete both copies while no node runs; a bucket that refuses deletions does.

**Test.** `ArchiveKeyTest.aRevocationCannotBeTurnedOnAnotherAndOneThatNoNodeMadeFailsASync`, `ArchiveKeyTest.aRestoreDoubtsARevocationThatNoNodeMade` and `RestorationTest.aRestoreAppliesNoUnsignedRevocationUnlessTheStateOrTheFolderHasIt`.

**Cost.** A real revocation that 0.3.0 archived after the restored point, and that the folder lacks, needs the operator's word. The restore says so only once it has loaded the state.
