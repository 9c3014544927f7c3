# An undone take-over hid a later revocation of a node

Kind: security. State: fixed, unless the bucket refuses overwrites.

**Found by** a model that read the code. An independent tester (a model) then showed it on real nodes, where it also let an image of a removed machine answer for the old cluster in a take-over.

**How it showed.** A restore revokes its parent's nodes, and those objects stay in the archive when its take-over is undone. If the parent then revoked one of its nodes in earnest, the archive still had only the restore's object. Recoveries, take-overs and the check of a backup's signer [pass over those](undone-take-over-shuts-a-member-out.md).

**Cause.** An object is named after whom it revokes, and a node stores only the names that are missing.

**Fix.** The check that mends revocations each minute, and at each `archive sync`, replaces a restore's object with the cluster's own.

**Test.** `RecoveredArchiveTest.aRecoveryTakesACertificateThatAnAdministratorRevokedAfterARestoreWasUndone`.

**What is left.** `cert revoke` can return up to a minute before the object is replaced. A bucket that refuses overwrites keeps the restore's object (`andAlsoInABucketThatRefusesOverwrites`, which is expected to fail). Nothing was tried for that, as it needs a second name for the object, and so a new format.
