# A file whose signer 0.3.0 had revoked passed until the first `status`

Kind: security. State: fixed for a cluster that was never restored. Another needs the upgrade's first step, which is to run `status`.

**Found by** an independent tester (a model), on real nodes of 0.3.0 and the new command.

**How it showed.** A node's certificate was revoked from the cluster's folder under 0.3.0. The new command still checked and restored its backup, though the changelog said that this needs `--unsigned`. A successor's folder that was made then passed it for good.

**Cause.** Only `certs/signatures` [was asked](revoked-key-signs-files.md), and 0.3.0 has no such file. It learnt of earlier revocations at the first `status`.

**Fix.** A check also goes by the folder's own list, and `init --from` adds that to the successor's record. That holds only for the first incarnation. In a later one's folder the list also has all of the parent's nodes, whose backups are sound, and only the cluster's table tells them apart.

**Test.** `RevokedSignerIT.aListedRevocationCountsBeforeAnyStatusAndInTheFoldersThatAreMadeThen`, whose three cases failed before.

**Cost.** None.
