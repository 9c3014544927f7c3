# An edited revocation let a bank back in

Kind: security. State: fixed.

**Found by** an independent tester (a model), on 0.3.0.

**How it showed.** A holder of the archive's key rewrote the revocation of one bank to name another. `sync` and the restore passed, and the first bank committed a write.

**Cause.** Revocations were not signed, and nothing compared one with its name.

**Fix.** An object's name is a hash of whom it revokes, and every reader now checks that. An edited one is passed over for its twin, and nodes write it again. That also protects the unsigned ones of earlier releases.
Nodes now sign revocations, and `sync` fails for an unsigned one that the cluster does not have.

A restore still applies one that was added, since it cannot tell it from one of 0.3.0. That shuts somebody out and lets nobody in. No signature helps against whoever can delete both copies while no node runs; a bucket that refuses deletions does.

**Test.** `ArchiveKeyTest.aRevocationCannotBeTurnedOnAnotherAndOneThatNoNodeMadeFailsASync`.

**Cost.** None to speak of.
