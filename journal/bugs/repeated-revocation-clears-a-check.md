# Repeating a revocation cleared a backup that was checked since the first

Kind: security. State: fixed.

**Found by** an independent tester (a model), on real nodes.

**How it showed.** A node's certificate was revoked over HTTPS. A backup that it had signed was then checked for the first time, and `cert revoke` repeated the revocation. From then on that backup was restored, though a thief could have signed it.

**Cause.** A [checked file](revoked-key-signs-files.md) counts as seen once its signer is known to have outlasted the check. The folder took each revocation of its own for that proof, as if it were the first. `replace` and `member remove` shared the code.

**Fix.** Only the cluster's table of revocations confirms a check now. Each command that revokes first reads that table from the leader (`Register.catchUp`). If it cannot, it warns, revokes all the same, and confirms nothing.

A failover with stand-ins confirms none either. It has no leader to ask before its recovery, which itself revokes the lost machines. A first version read the table afterwards, and passed over the rows that the recovery had committed. But those also restore earlier revocations from the archive, and the table does not tell the two apart.

**Tests.** `MemberCommandTest.aRepeatedRevocationClearsNoFileThatWasCheckedSinceTheFirst` failed before, for all three commands. `aFirstRevocationClearsThem` and `aRevocationThatCannotLearnOfEarlierOnesIsMadeAndClearsNoChecks` show the other two paths. `EditedBackupTest.aBackupThatAStolenKeySignsAfterItsRevocationIsRefused` now notes the table before it revokes, as the commands do.

**Cost.** One more read for each command that revokes. After such a failover, a lost machine's file needs `--unsigned` if it was first checked since the folder last read the table.
