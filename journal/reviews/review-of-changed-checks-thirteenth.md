# Thirteenth review of the changed checks

An independent reviewer (a model) read every change to an existing test, planted bug, drill, benchmark check or harness from 14d7e72d to 21c58538. It had written none of them. It built nothing and ran no test.
One change loses cases that matter, and four ask for somewhat less. The rest are as strict as before.

## Weaker

| Change | What is lost | What would restore it |
| --- | --- | --- |
| The store tests' `Rig` always uses the newest format and the merges in Java | An embedded store keeps RocksDB's files of values and its compactions for good, and a node keeps those files until its upgrade ends. `RocksModelTest`, `MetamorphicTest`, `RacingReadersTest`, `RetentionTest`, `FlushTest`, `CheckpointFilesTest` and nearly all of `UpkeepTest` and `MosaicTest` no longer run them. `ValueFilesModelTest` leaves that format at step 12 of 160. The merges are turned on for the whole process, so an embedded store's test gets them or not by the order of the classes | Run those tests in both formats with the same seeds, and choose the merges for each engine |
| `ShippedRunsTest` allows 1,500 bytes, where it allowed 1,400 and 1,450 | A run's header grew by about 40 bytes, by its author's count, and the bounds grew by 100 and 50. A value that travels twice takes 2,600 and still fails | Bounds of 1,440 and 1,490 |
| `RecentRightsTest`'s known issue became a passing test that first waits 11 s | It asked that a cut-off node show nothing from a revocation's commit on, and now asks that from its answer on. The window is still there, and has left the known issues. `docs/security.md` states it | Nothing, if [the argument](../bugs/cut-off-node-serves-revoked-bank.md) holds that every local read has such a window. The reviewer agrees with it |
| A wait's floor counts only the voters that the leader reaches | That is right for a node that is down. But a live voter that the leader has not heard for a second counts as down too. If it was among the nearest majority, the floor can rise and the excess fall, just when the cluster is overloaded | Count a voter as down only if the benchmark has stopped it or cut it off, or report the floors that a run used |
| `DrainTurnsTest` allows a turn of 5 ms for 3, and `PaceTest` one of under 15 steps for under 6 | Both tests are newer than 14d7e72d, and follow constants that were raised on purpose: from 2 to 4 ms, and from 4 to 10 ms. They still fail if the work comes in one piece | Nothing, while those constants stay |

Since this review, `ShippedRunsTest` has the bounds of 1,440 and 1,490. The merges are chosen for each engine, and `RocksModelTest`, `RacingReadersTest` and `UpkeepTest` run in both formats. A voter now leaves the floor only if the benchmark has frozen it. The other five suites are as described.

## As strict

| Change | Why |
| --- | --- |
| Tests' nodes and commands run with `brief.options`, and not with the first compiler alone | That is nearer to what users run. `LargestTransactionsIT` keeps the usual compilers, its heap and its lease. The system tests' own processes now reach the optimising compiler later, so only the unit tests run the Java client with the usual thresholds |
| Maven's own options, also for the builds of earlier releases | They reach no test's process and no release |
| More commands use the start cache, whose name leaves out a folder's count of blocks | A changed jar still changes the name, which a new case asserts |
| `CutOffIT` loses a sleep and a case | The case that stays reads as soon as the revocation is answered, which is stricter. The other one asked over gRPC, and the wait is now the node's on every interface |
| The drill that replaces a machine revokes without that wait | It so keeps its old timing |
| `DatabaseTest` expects a refusal after a full disk, until the database is opened again | RocksDB's own resumption was removed. `FullFolderIT` now asserts the recovery that users see under three faults, within the same 20 s, and reads the rows back |
| `BadlyStoredValuesTest`, four cases of `MemoryBudgetTest` and one of `MosaicTest` stay in the earlier format | Their assertions are the same. The newest format has its own cases of spilling and of a wrong byte |
| `CheckpointFilesTest` flips a short file's last byte, and `UpkeepTest`'s rush runs in both formats | Every such file is still spoiled, and the bounds are the same |
| `Chain` also calls an archive lost when its keys are old, and keeps given-up IDs across places | Both give the restore more to get right. Orders with old keys no longer reach the sweep that fails each call, though other orders do |
| `DesignSize` asks until a fault's victims have answered | Any other node's restart still fails it, and so does a victim that never answers |
| The books are read in up to six ranges at once | The ranges cover all keys at one pinned version, and the sums are judged together |
| `ClosingCyclesTest` finishes a large close before the next, and `LedgerSchemasTest` leaves out `ledger.finish_close` | The old assertions now run before and after the last close is stored. That procedure is new |
| `GatheringTest` has the whole stretch at 85% | It follows the new rule, with exact figures as before |
| `CommittedTailTest` and the simulator bound the tail by weight | It still holds at most 16 spans there |
| Eight planted bugs were refitted | Each plants the same fault. `add-to-stale-counter` now strikes only fetched counters, which makes it no easier to catch. All patches apply, and the four that need more fuzz than before land on the right lines. Whether each compiles and is caught was not tried |
| The simulator overwrites a proposal's array once it is given back | That is stricter, for the same tenth of proposals |
| Renamed tests, changed signatures and added cases | No assertion was dropped. The scenarios that planted bugs name all exist |
| `durations.txt` has new times | It only orders the classes |
