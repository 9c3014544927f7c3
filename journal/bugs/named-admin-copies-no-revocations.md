# `status` and `backup` copied no revocations with `--as`, `--node` or `--at`

Kind: security. State: fixed.

**Found by** a model testing the operator's tools, at e81c006.

**How it showed.** A name was revoked over HTTPS. `status --as boss` and `backup --node a-1` exited with 0, and the restore of an earlier backup let that name write. Once `admin` is revoked, `--as` is the only way in.

**Cause.** [The copy](names-that-the-first-release-revoked.md) was skipped for any of those options, as a stand-in for "this may be no administrator".

**Fix.** It goes by the role in the certificate. Only `--url`, which has no folder, still skips it.

**Test.** `LeftoversIT.theFolderLearnsOfARevokedNameFromAStatusAndFromABackup` has `--as` and `--node` now, and was seen to fail without the fix. `--at` has no test.

**Cost.** One more read in those cases.
