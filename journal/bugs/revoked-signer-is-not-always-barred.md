# A revoked signer's backup was not always refused

Kind: security. State: fixed.

**Found by** an independent tester (a model), on real nodes, in the new rule that [bars a revoked signer](../signed-backups.md). Each case showed in two runs of two. Release 0.3.0 barred no such signer at all.

**A revocation under 0.3.0.** After the upgrade and the administrator's `status`, that signer's backup and export pass. After an unrelated revocation, its next backup is refused.
`ClientCommand.copyRevocations` writes `certs/signatures` only if the folder lacks some revocation. A fix must weigh that every sound backup from before a rotation under 0.3.0 would then need `--unsigned`.

**A spare folder.** `restore` takes a backup that `backup --check` refuses, and puts that very serial number into `sys.revoked`. `RestoreCommand.fromBackup` judges by the copy of `signatures` that `init --from` made, and never by the archive's revocations.
That copy also lacks the files that the cluster's folder has seen since.

**A check that came too early.** Another tester revoked a signer over HTTPS, and checked its backup before the next `status`. The check noted the file as seen, and so it passed for good.

**Fix.**

- Every `status`, `backup` and `export` of the administrator brings `certs/signatures` up to date.
- A restore adds the revocations of the archives that it reads, but for those that a restore has made.
- A check only notes a file as checked. It counts as seen once the cluster's list still lacks its signer, or this folder itself revokes that signer. Asking the cluster in each check was rejected, since a check must work without one.
- A node that is revoked by name counts too.

`export --check` also called such an export damaged, and now says that its signer is revoked. And the restore printed an unsigned revocation in quotes, although the operator has to copy it into a file.

**Tests.** `RevokedSignerIT`, `EditedBackupTest.aCheckCountsOnlyOnceItsSignerIsKnownToHaveOutlastedIt` and `aRevocationThatOnlyTheArchiveHasCountsByNameToo`.

**Cost.** A sound backup from before a rotation under 0.3.0 needs `--unsigned`. A check still cannot know of a revocation that its folder has not heard of.
