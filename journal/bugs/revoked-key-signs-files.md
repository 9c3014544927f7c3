# A revoked node's key could sign a backup, an export or an archived object

Kind: security. State: open for the archive.

**Found by** a model that read what the journal admits. It was not shown on real nodes.

**How it showed.** In a test, a backup with other rows passed under a certificate that had been revoked.

**Cause.** No reader looked at revocations, since each rotation ends in one and must not void the earlier backups. A thief chooses the date in a signature.

**Fix.** The evidence is kept outside the file. `certs/signatures` lists the revoked certificates, and each backup and export that a command has made or checked. A revoked certificate's file passes only if it is listed, or with `--unsigned`. `init --from` hands the list on.
The folder's own list of revocations would not do, since a restore adds all of the parent's nodes to it, and every backup from the API would then be refused.

**Tests.** `EditedBackupTest.aBackupThatAStolenKeySignsAfterItsRevocationIsRefused`, which was a known issue, and `TrustIT.aRevokedNodesBackupIsRestoredOnlyIfTheFolderHadSeenIt`.

**Cost.** A real backup that the folder never saw needs `--unsigned` once its signer is revoked. A check without the folder knows of no revocation.

**A failed try for the archive.** Commit dbf9b92b applied the same rule to its objects. `ArchiveKeyTest.anObjectThatAStolenKeySignsAfterItsRevocationIsRefused`, the known issue, then failed at the real object: one rotation voided all that the node had archived.

The thief has every secret that wrote those objects, and can write where they lie. So it can leave an archive that the node could have written before the theft, and no reader of the archive alone can tell.
Only a list of the objects' hashes that is kept elsewhere could. The nodes write every few seconds with no folder at hand, and a restore must work once all of them are lost. A bucket that refuses overwrites and deletions protects what it already has.
