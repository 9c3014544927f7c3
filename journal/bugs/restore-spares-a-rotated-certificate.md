# A restore did not revoke the certificate that a node had before a rotation

Kind: security. State: fixed.

**Found by** an independent tester (a model), on real nodes at 6c76ee55. The disaster came after `cert rotate` and before the new files were installed. With the lost machine's key, an empty node joined the restored cluster and copied its state.

**Cause.** `init --from` revoked only the certificate in each node's folder, which had never left it. `replace` and `member remove` already went by the whole register.

**Fix.** It also revokes every node's certificate in `certs/replaced`.

**Test.** `MainTest.aRestoreRevokesWhatANodeHadBeforeARotationButNotWhatABankHad`.

**Cost.** None.
