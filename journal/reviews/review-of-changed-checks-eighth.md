# Eighth review of the changed checks

A model read every change to a test, checker, drill or planted bug from 4885ec86 to ca14e290. It had written none of them, but for those in `MemberCommandTest`, `EditedBackupTest`, `RevokedSignerIT` and `FailoverIT`, which this review leaves out.
No test was turned round, no fault test was given an easier limit, timing, workload or seed, and no known issue lost its mark without a change to the product. Two assertions had become weaker, and were tightened.

## Changed tests

| Test | Verdict |
| --- | --- |
| `ArchiveOwnerIT.aRehearsalWithoutAMajorityTakesNothingOver` | It was weaker. A take-over that times out now exits with 5, and the test took any code but 0, even that of a mistyped command. It now takes only 1 and 5. |
| `UpgradesTest.aTypeOfEventThatAnEarlierReleaseLeftOutIsKnownToBeMissing` | It had lost the case just before the type was left out, which is back. The case after it is stricter. |
| The two former known issues of `UpgradesTest` | They keep their assertions. Their helper now makes the log's changes itself, so only `UpgradedEventsIT` shows that the product reads them. That has no case whose jar is gone. |
| `ReissuedIdsTest.aForkWithinATermIsSeenByANodeThatHasSinceBeenRebuilt` | It is stricter. The case in which every node was rebuilt is a new known issue. |
| `ArchiveAccessTest.norIfEveryMachineWasReplaced` | It passes with revocations added to its story. The story without them stays a known issue, `norIfTheArchiveHasMissedThat`. |
| The other changes to `ArchiveAccessTest` and `DismissalsTest` | They follow the split of asking from stopping. `OldNodesTest` checks the two together. |
| The take-over with an unmounted archive in `ArchiveOwnerIT` | It is stricter. It requires a refusal first, and then the old behaviour once the operator vouches. |
| `FailureHandlerTest`, `ReadsTest`, `ResendsTest`, `CountedLoopTest` and `MixedCluster` | They are as strict. |
| The planted bugs `reply-before-apply` and `index-rule-of-pending-version` | Each plants the same fault in the changed code. |

The changes up to a72d8e62 were read later. They only add cases, and weaken nothing. `HeadsIT.aReplyThatLeavesWhileTheSessionsHeadsAreCheckedAgainBringsItsSignedHead` skips itself if it loses its race, so it may pass without showing anything.

Another model read the changes from there to 29ffe3ee, which only add lines to tests. It also read the one line that the first reader had added to `EditedBackupTest`, which takes the step that `cert revoke` now takes, and changes no assertion.

## New tests that could fail by chance

None was seen to fail. Beside the full check, the first two, `HeadsIT` and `FailureHandlerTest` each passed once more on a busy machine. The other tests were only read.

| Test | Risk |
| --- | --- |
| `RestoreFromCopyIT` | It copies an archive while its node runs, so a write within those milliseconds could give a copy that a restore refuses. The node is idle and has just synced. |
| `JarLibraryTest.aVersionWhoseRecordsWereBoundGivesItsMemoryBack` | It allows 20 collections and no time, so a compilation that holds one of the classes for that long would fail it. |
| `GeneratedClientIT.aRequestIdThatItsHttpClientCannotSendIsRefusedOrFound` | It cannot fail by chance, but passes on any error. The test after it requires the right one. |
