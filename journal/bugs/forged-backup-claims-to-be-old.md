# An edited backup passed by claiming to be from before the upgrade

Kind: security. State: fixed.

**Found by** a model that read what the journal admits. It was not shown on real nodes.

**How it showed.** By reasoning, a forger could strip the signature and write an early version into the file. Even with the cluster's folder, it then passed with a warning.

**Cause.** The check believed the version and the cluster that the file claimed.

**Fix.** Once a folder knows that its upgraded cluster signs, it refuses every unsigned backup and export without `--unsigned`.
Nothing inside a file can tell a real old one from a forgery, so a check without that cluster's folder refuses it too. The same goes for an upgraded cluster's file under an authority that only the file vouches for, since a forger could sign it again.

**Test.** `EditedBackupTest.anUpgradedClustersUnsignedBackupNeedsTheOperatorsWordWhateverVersionItClaims`, `EditedBackupTest.aBackupWhoseSignatureWasRemovedIsRefusedWithNoFolder`, which was a known issue, and `EditedBackupTest.aBackupThatWasSignedAgainUnderTheForgersAuthorityIsRefused`.

**Cost.** A real backup from before the upgrade needs `--unsigned` too, and the check of an upgraded cluster's later ones needs `--dir` or `--authority`.
