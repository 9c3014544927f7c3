# Repeating a revocation cleared a backup that was checked since the first

Kind: security. State: fixed, but for one case of a failover.

**Found by** an independent tester (a model), on real nodes.

**How it showed.** A node's certificate was revoked over HTTPS. A backup that it had signed was then checked for the first time, and `cert revoke` repeated the revocation. From then on that backup was restored, though a thief could have signed it.

**Cause.** A [checked file](revoked-key-signs-files.md) counts as seen once its signer is known to have outlasted the check. The folder took each revocation of its own for that proof, as if it were the first. `replace` and `member remove` shared the code.

**Fix.** Only the cluster's table of revocations confirms a check now. Each command that revokes first reads that table from the leader (`Register.catchUp`). If it cannot, it warns, revokes all the same, and confirms nothing.

**What remains.** A failover with stand-ins has no leader to ask before its recovery, which itself revokes the lost machines. So it reads the table afterwards, and passes over those machines' rows that a node has committed. Such a row may also restore an earlier revocation that the surviving disks lacked, and the table does not say so. Counting all of them would refuse every sound backup that was first checked during the outage.

**Tests.** `MemberCommandTest.aRepeatedRevocationClearsNoFileThatWasCheckedSinceTheFirst` failed before, for all three commands. `aFirstRevocationClearsThem` and `oneThatCannotLearnOfEarlierOnesIsMadeAndClearsNone` show the other two paths. `EditedBackupTest.aBackupThatAStolenKeySignsAfterItsRevocationIsRefused` now notes the table before it revokes, as the commands do.

**Cost.** One more read for each command that revokes.
