# A first archive got a plain key in a wrapped folder

Kind: security. State: fixed.

**Found by** an independent tester (a model), on 0.3.0.

**How it showed.** After `key wrap` on a cluster with no archive, `archive move` wrote a plain `archive.key`. By reading, so did `init --from` with `--archive`.

**Cause.** Both made a key without looking at the other keyring.

**Fix.** One function makes that key, and wraps it with the service of the backups' keyring.

**Test.** `FolderKeyringsTest.aFirstArchivesKeyIsWrappedIfTheBackupsAre`.

**Cost.** Those commands then need the key service.
