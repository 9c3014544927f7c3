# The conditions of a take-over have gaps

Kind: loss. State: partly fixed.

**Found by** an independent tester (a model), on real nodes, in the new [conditions](replaced-cluster-is-not-told.md).

**Fixed.** The child of a rehearsal asked only that rehearsal, and production went on. The parent must now be the archive's last owner (`ArchiveAccessTest.nodesThatTheFolderDoesNotListAreNotTakenForStopped`).

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| Replaced machines answered for the old cluster | A greeting had only the number of members | All must know the same machines | `ArchiveAccessTest.aReplacedMachineDoesNotAnswerForItsReplacement` |
| A take-over happened after it was reported as refused | The node waits for a majority beyond the caller's deadline | The client reports it as unknown | `AdminCommandTest` |
| A rehearsal that may only read stopped production | The old nodes were told before anything was written | They are asked before the record is stored, and told afterwards | `OldNodesTest.aRehearsalThatMayOnlyReadTheOldArchiveStopsNobody` |
| A take-over from `certs/` alone left the old archive alone | That folder has no note of its place | It needs `--old-archive-lost` | `RestoreSuccessionTest` |

[A second successor](second-successor-asks-nobody.md) has a page of its own.

**Every machine replaced.** If all former machines ran again, they agreed with each other, and so passed for the old cluster. `replace` and `member remove` revoke the former machine's certificate. So an answer no longer counts if the parent's archive revokes the certificate that it came with, unless only a restore did that. The test is `ArchiveAccessTest.norIfEveryMachineWasReplaced`.

**A failed try** compared the machines with the archive's last list of members. A head's position has room for that list, but the archive stores it empty, so every take-over was refused.

**What is left.** The archive may have none of those revocations, because it was down at each replacement and ever since, or because the members were changed through the API and nobody revoked the certificates. If no machine that answers knows of a replacement either, the former machines still pass (`ArchiveAccessTest.norIfTheArchiveHasMissedThat`, which is expected to fail). With such an archive, all that the successor can see is the same as for a cluster that was never changed.
