# Tests that were run without their fixes only later

Some fixes of 0.4.0 landed before anybody had seen their tests fail. Each such fix was switched off at 5069fe71, by making its condition false or leaving out its call, and its test was run.

| Switched off | Tests that then failed |
| --- | --- |
| The four refusals of `OldNodes` | Four cases of `ArchiveAccessTest`, such as `aParentThatIsCutOffFromEverythingIsNotReplaced` |
| A take-over's wait for its own majority | `ArchiveOwnerIT.aRehearsalWithoutAMajorityTakesNothingOver` |
| The notes that an added node is given | `ArchiveOwnerIT.anAddedNodeKnowsOfItsClustersParent` |
| The refusal of a folder that knows no old archive | `RestoreSuccessionTest` |
| The client's doubt about an administrator's act | Both cases of `AdminCommandTest` |
| The refusal of a lone voter's own disk, and of a flag in quotes | Three cases of `OwnDiskTest` |
| The rules for revoked signers | Two cases of `EditedBackupTest`, and `RevokedSignerIT`, once in its set-up and once in `aSpareFolderLearnsOfItFromTheArchive` |
| `Standstill` | `StandstillTest.itElectsNobodyWithAPeerThatLacksItsLastCommit` |
| A new member's introduction | `ReturningVoterIT` |
| The exit with 7 after a commit | `UnfinishedCommandIT` |
| Both rules of `FailureHandler` | Both cases of `FailureHandlerTest` |

Three tests passed without what they seem to test.

- `ArchiveAccessTest.aParentInReachHasNotedItsStopBeforeItIsReplaced` passed when the take-over did not wait for the note, since its stand-in for the parent noted the stop at once. The stand-in now notes it only at the second greeting.
- `HeadsIT.theReplyThatCallsAWriteCommittedBringsItsSignedHead` passed when a node signed at most every 100 ms, on a machine with three times more work than cores. We guess that each write took longer than that. With a signature every 2 s, and less load, it failed.
- `StandstillTest.aLoneLeaderDoesNotGoOnInItsTerm` passes without `Standstill`, so some other rule already ends that term. We did not trace which.
