# A removed node's folder kept its old keyring

Kind: security. State: fixed.

**Found by** an independent tester (a model), on 0.3.0.

**How it showed.** `key wrap` left the archive's key in plain in the folder of a removed member. And after a rotation, `member add` of that member left it the old keyring, so that nothing was archived after a failback.

**Cause.** Only present members' copies were rewritten, and `member add` kept any file that it found.

**Fix.** Rotating and wrapping rewrite the copy in every folder that has a `node.toml`. `member add` renews the copy too, for folders that 0.3.0 left behind.

**Test.** `FolderKeyringsTest`.

**Cost.** None.
