# A revoked signer's backup is not always refused

Kind: security. State: open.

**Found by** an independent tester (a model), on real nodes, in the new rule that [bars a revoked signer](../signed-backups.md). Each case showed in two runs of two. Release 0.3.0 barred no such signer at all.

**A revocation under 0.3.0.** After the upgrade and the administrator's `status`, that signer's backup and export pass. After an unrelated revocation, its next backup is refused.
`ClientCommand.copyRevocations` writes `certs/signatures` only if the folder lacks some revocation. A fix must weigh that every sound backup from before a rotation under 0.3.0 would then need `--unsigned`.

**A spare folder.** `restore` takes a backup that `backup --check` refuses, and puts that very serial number into `sys.revoked`. `RestoreCommand.fromBackup` judges by the copy of `signatures` that `init --from` made, and never by the archive's revocations.
That copy also lacks the files that the cluster's folder has seen since.

**Fix.** None has been tried, and there is no test yet.
