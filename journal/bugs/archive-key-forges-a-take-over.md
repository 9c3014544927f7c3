# A holder of the archive's key can forge a take-over

Kind: security. State: open.

**Found by** a model that read what the journal admits. It was not shown on real nodes.

**How it shows.** In a test, nodes take a record that was made with only the archive's key for a take-over, at which they stop.

**Cause.** The records of an archive's identity are proved by that key alone.

**A failed try.** Commit e4569a1e had nodes pass over a take-over that no node of their authority had signed. The forgery then stopped nobody.
Neither did a real take-over after `init --new-authority`, as a test in that commit shows. Two clusters would then both confirm payments, so the try turned a stop into lost data. It was taken out before `restore` was taught to sign.

**Why no signature ends it.** The old authority could vouch for the new one. But whoever can write to the archive can still stop the cluster, by deleting the identity: nodes then keep their logs until the disks are full, and wait after a reboot.
A node must stop when its archive contradicts it, since that is how it notices lost commits. A signature would delay the stop, and each real record that lacks one would cost commits.
A forged stop loses nothing, and [deleting the record](../../docs/backup.md#going-back) ends it.

**Revocations.** A restore [refuses a forged one](archived-revocation-can-be-edited.md). A node of 0.4.0 still applied it in a `recover`, and for 30 days after its cluster's take-over, since it could not tell it from one that a node of 0.3.0 had archived.

A try that was not kept had `ArchiveCycle.revocationKeys` pass over those without a valid signature. It then also dropped real ones: an unsigned one, as 0.3.0 stores them (`RecoveredArchiveTest.aRecoveryTakesNoCertificatesThatAnotherRestoreRevoked` failed), and a signed one that was read under another authority.
To drop a real revocation lets a thief back in, and to apply a forged one shuts a bank out. It seemed that a cure needed a record in the cluster's own state that its archive has never had an unsigned revocation.

That half is now fixed without one. After such a recovery only administrators are served until one confirms the revocations, so there is somebody to ask. `recover` lists the unsigned ones and does not apply them (`ArchivedRevocations`). It refuses a caller whom one of them names, since a thief must not judge his own revocation. To keep that list empty, each node stores again, signed, any revocation of its cluster whose object is unsigned.

**Tests.** `ArchiveKeyTest.aTakeOverThatNoNodeHasSignedStopsNobody` is expected to fail. `ArchiveKeyTest.aRecoveryAppliesNoRevocationThatNoNodeHasSigned` failed before the fix, and `LostRevocationIT.revokeSucceedsOnlyOnceTheArchiveHasItAndRecoverAppliesOnlySignedOnes` shows it on real nodes.

**Looked at again.** `init --from --new-authority` refuses a folder without the old `ca.key`, so every real take-over could be vouched for by the old authority. It was still not built. The restoring folder may be older than the authority that the nodes now trust, and release 0.4.0 signs no take-over. In both cases the old cluster would go on beside the new one.
