# After a take-over was undone, a recovery revoked a sound member

Kind: other promise. State: fixed.

**Found by** an independent tester (a model), on real nodes.

**How it showed.** A mistaken take-over was undone as the manual says. A later `recover` revoked the one member that was switched off, which could then never rejoin.

**Cause.** A restore revokes its parent's nodes, and its cluster archives those revocations. A recovery took up all that the archive had.

**Fix.** A recovery leaves out the certificates that a restore revoked from its folder. Its own restore's are in the mark, which no recovery can lose.

**Test.** `RecoveredArchiveTest.aRecoveryTakesNoCertificatesThatAnotherRestoreRevoked`.

**What is left.** Such rows are known by their value `init`. So a recovery also leaves out single certificates that an administrator of that name revoked, unless the folder or a node still has them.
