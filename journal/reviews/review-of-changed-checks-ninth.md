# Ninth review of the changed checks

A model read every change to an existing test, checker or planted bug, and to `bin/check`, from 903f8db4 to 55a89108. It had written none of them, and it ran nothing.
No seed or fault test's workload was changed. Two limits were raised, one test now accepts more than it did, and one case lost its only test. The assumptions lost four facts, and claim too much for three corners.

## Loosened

| Test | Verdict |
| --- | --- |
| `OutageTest.starvedNodesCommitAgainWithinSecondsOfTheLeadersRestart` | Its limit rose from 3 s to 8 s, with the same 30 seeds and pauses. As an expected failure it bounded nothing, so it now checks more than it did, and an outage that never ends fails it. But the [median gap](../slow-leaders.md) is 3.0 s, so the usual gap could double unseen. A limit on the median would close that. |
| `SweepPaceTest.callsThatAreRefusedAreReportedAndGoAtTheIdlePaceAPageAtATime` | The test is new, and 58a1168c raised its limit from 503 to 506 ms without saying why. That commit also lets the first page go without a rest, which accounts for one more step of 3 ms. It is harmless. |
| `ArchiveOwnerIT.anArchiveIsAddedWaitedForWaivedAndMoved` | Its last take-over follows a sync, and had to pass with no option. It now accepts whatever loss the gate reports, and checks nothing afterwards. |
| `OldNodesTest.aRehearsalThatMayOnlyReadTheOldArchiveStopsNobody` | It went with the late take-over, but `restore --take-over` can also meet an old archive that it may only read. No test has that case now. |

## Expected failures that became tests of the assumptions

The nineteen cases in the [assumptions](../../docs/assumptions.md) are exactly those that had been [judged impossible](../impossible-cases.md), and the three limits of `--no-archive` are those that had been decided. Nothing else joined them.
Each test keeps its steps and, but for `OutageTest`, asserts the opposite outcome. The false claim that an archive always reveals old images is corrected.

The page says that no design could get these cases right. For three corners one could, at a price, and neither that page nor the journal's names it:

| Test | What would cure or narrow it |
| --- | --- |
| `DatedTermsTest.oldImagesOfARecoveredClusterHoldATermAgain` | Wider terms, which JavaScript's numbers cannot hold. The two starts see different dates, so the runs are not alike. |
| `ReissuedIdsTest.aForkWithinATermIsTooOldToSeeOnceEveryNodeHasBeenRebuilt` | Sending the old hashes with a copy of the state. A head is shown here, so the row's two runs do not cover it. |
| The two of `ApplicationLoaderTest` | A process for each application. |

These facts of the old known issues are in no page of the manual at 55a89108:

- An ID is also issued again on images from before the upgrade from 0.3.0 was finished. That still holds, since `HardState.passTermsBefore` waits for protocol 9. The row also lost its condition that nobody shows a head.
- No head can show what became of the last entries once old disks have elected a leader that took them over.
- The table `sys.upgrades` shows who declared the upgrade from 0.1.0 finished.
- The measurement of the clocks outlasts elections.

## As strict, or stricter

| Test | Verdict |
| --- | --- |
| The helper `TakeOver` | It vouches for the old nodes and gives the options that the gate asks for, so its callers cannot notice a gate that asks wrongly. Any other failure still fails them. All but the one above may rightly lose commits, or go on to check what they are about. `RestoreFromCopyIT` and `LogArchiveIT` require the refusal, and the former also a take-over with no loss. |
| The rest of `ArchiveOwnerIT` | It follows the new commands, and adds two refusals. The successor's own sync after a take-over is left to `FoundIT` and `LogArchiveIT`. |
| `RestoredHeadsIT` | It is stricter, since the restore must answer `LOST` with no word of the fork. It no longer sees the old node report the fork, which `SetBackClusterIT` does. |
| The simulator's `RestoreTest`, and `LostIdsTest` | An ID that was Invalid must now be `LOST`, which is the changed guarantee. Every Committed ID up to the restored point must still be Committed. |
| `UnbrokenLogTest` | `rowsThatTheRetentionGivesUpNeedNotBeStored` asserted the bug. Its two successors require that such rows are stored, unless the retention has recorded their deletion. |
| The former known issues of `ArchiveRetentionTest`, `ArchiveKeyTest`, `TakeOverPlacesTest` and `DatedTermsTest` that were fixed | Each came with a change to the product. The one about a node with no note of its key has a new story, in which peers answer within 25 s. |
| `RecoveredArchiveTest`, `RestoreFromCopyIT`, `LogArchiveIT`, `FoundIT` and `RestorationTest` | They ask the gate what they asked its forerunners, or only add the new options. |
| `ArchivedIndexTest` | Its runs hold all rows instead of 8, since a step now writes a run out as soon as it is full. No assertion changed. |
| `DrillsIT` and `OutageDrillsIT` | The drills were only divided between them. |
| `FollowerTest`, `HandshakeRatesTest`, `DismissalsTest`, `LostRevocationIT` and the simulator's own classes | They are as strict. |
| The four changed planted bugs, and `plant-bugs` | Each plants the same fault. A noted seed is only tried first, and must still pass without the patch. |
| `bin/check` | The formatter and the linter are now a part, whose failure fails the check. Twice as many clusters run at once. Their nodes now start from trained caches, and so sooner. |

## Gone with a feature

| Feature | Tests |
| --- | --- |
| The late take-over | The rest of `OldNodesTest`, the greetings in `ArchiveAccessTest`, `ArchiveOwnerIT.aRehearsalWithoutAMajorityTakesNothingOver`, and a case each of `AdminCommandTest` and `MembersApartIT` |
| Undoing a take-over whose successor has run | Two known issues, of `ArchiveKeyTest` and `RecoveredArchiveTest`. An archive in which 0.4.0 has undone one can still meet them |
| `--forked` | Cases of `RestoredHeadsIT`, `LostIdsTest` and `ArchiveMoveTest` |
| Clusters shared with 0.2.0 or 0.3.0 | `OlderRollingUpgradeIT`, the resumption of unsigned backups, and cases of `HandOverTest`, `ShrunkClusterTest`, `BatchTest`, `MessageCodecTest`, `UnbrokenLogTest`, `RecoveredArchiveTest` and others. `LogbookTest` and `SavedFloorsTest` still read the old formats, and `FrozenFormatsIT` still checks restated receipts |
| The search for deployments that left no mark | Cases of `UpgradesTest` and `UpgradedEventsIT`, which now require `TOO_OLD`. `OldRowsIT` still stops a stream at a type that was left out |
