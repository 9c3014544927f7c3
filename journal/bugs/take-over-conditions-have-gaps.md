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

**Open.** Nothing has been tried for this one.

- If all machines were replaced, and all run again, they agree with each other (`ArchiveAccessTest.norIfEveryMachineWasReplaced`). Their answers could be checked against the archive's revocations.
