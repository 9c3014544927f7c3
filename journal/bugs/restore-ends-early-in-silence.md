# A restore from an archive that lacks its end said nothing

Kind: loss. State: open.

**Found by** reasoning, when the archive got its identity.

**How it showed.** With all nodes lost, a restore from a mirror that lagged ended early with no warning, unless `archive sync` or `status` had noted a later reach.

**Cause.** The restore used only a part of what the cluster's folder knew.

**Fix.** `init --from` hands on the last ID that any command in the folder saw Committed. A restore to the end names what it therefore lacks, and refuses if the archive never heard of that ID's recovery. It always prints the date of the archive's last transaction.

**Test.** `ArchiveOwnerIT.aParentWithoutItsArchiveIsToldByItsSuccessorWhichTakesItsLastRevocation` and `RecoveredArchiveTest.theClustersFolderShowsARecoveryThatTheArchiveNeverHeardOf`. `AbandonedRestoreTest.aRestoreFromAnOldCopyOfTheArchiveIsRefused` is expected to fail.

**Ruled out.** Refusing whenever the folder knows a later ID would refuse most real restores, since the archive lags by its `delay`, and there is then nothing better to restore.

**A failed try.** Commit b373e40c refused a restore to the end if the archive's last transaction was over a minute older than the new cluster's folder. The open test then passed, and 102 cases of sound restores were refused, as their archives end long before the present. So does every archive once an operator gets to it after a disaster. A longer limit lets a mirror lag by as much.

**Why the rest has no fix.** A mirror that stopped at noon has the very bytes of an archive whose cluster was lost at noon, and that one must be restored. Only a witness outside both can tell them apart. The banks' heads are such witnesses, and get `LOST` once they reach the restored cluster.
