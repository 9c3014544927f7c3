# Sixth review of the changed checks, and of the arguments for the open bugs

A model that wrote none of this read every change to an existing test, checker or simulator rule from d4b21cb0 to 8f0a12f5. It also read changes that had not yet landed, which are marked "(pending)".

## What was run

Each run was made once, on a busy machine. Everything else was only read, and the planted bugs were not run.

| Run | Result |
| --- | --- |
| `ShortenedSegmentTest`, `BadlyStoredValuesTest`, `TreeWritesTest`, `EditedBackupTest`, `LossyRecoverTest`, `ResumedSnapshotTest`, the three collapsed links of `SlowLeaderTest` and the ten old seeds of `SimulationTest`, at f3d157d0 | They passed, apart from the marked known issues. |
| `LogArchiveIT`'s returning archive with its old, unpaced writer, at f3d157d0 | It passed, at a load average of about 100. |
| `DamageTest` with the mark kept, and with no loss allowed unless damage is reported, at f3d157d0 | It passed. |
| The new form of `CallQuarantineTest.anInnocentWriteCanBeResentAfterACrash`, at f3d157d0, which is before its fix | It passed, although it should have failed. |
| The archive's fixed seeds and seeds 101 to 1,000, just before the change to `ArchiveFaults` | All passed. |

## Changed tests

| Test | Verdict |
| --- | --- |
| `LogArchiveIT`, at 47378950 and 139f84ad | It is weaker. Its workload was lowered after two failures, so an archive that takes 5 MB a second now passes. Its limits and its checks of the data are the same. No promise gives a rate, but what the twins cost was not measured, so a slower archive has not been ruled out. |
| `ArchiveFaults.loseEveryState` (pending) | It is weaker. It spares machines, so the loss of every state beside damage in most logs is not even checked for safety. It should keep the fault, accept the wait, run `recover` and go on. No seed is named, and none that was run needed the change. |
| Two properties of `DamageTest`, at 56096239 | They are weaker, since they delete the mark and so never meet a log as it normally is. The stricter form above passes, and should replace them. |
| `CallQuarantineTest.anInnocentWriteCanBeResentAfterACrash` | It was given an easier case, and passes without the fix. `ProceduresIT.aLargeWriteThatOnlyMetACrashIsResent` (pending) was added in answer. The two deleted tests asserted the bug. |
| `SetBackClusterIT`, at 3b6a469c | It is slightly weaker. Its last `status` may now fail in any way for a while, where only a hand-over should be excused. It still never allows "Missing". |
| The tally of `SimulationTest` (pending) | It was weaker, since any late resend satisfied it. It now requires a resend of a Pending write again. |
| `ReissuedIdsTest` | Three cases now run only under the older protocol. `DatedTermsTest.andOneWhoseWallClocksWentBack` shows that the newest can still issue an ID twice, but not that a head then stops the cluster. |
| `HoldsTest.aLateCaptureOfSuchAHoldTakesNoNewOne` (pending) | It has lost the declaration, and so shows nothing by itself. `UnfinishedUpgradeTest.theDeclarationFreesNoNames` and `FrozenFormatsIT` have the real case, so together they are sound. |
| `OutvotedFoundersTest` | It is as strict. The old story is now refused, which a new case asserts, and the others end with the same disks. |
| `EndOfForkTest`, `RestoreTest` and `ShownHeadsTest` | They are as strict. The changes only keep their cases under dated terms. |
| The old seeds of `SimulationTest`, `plant-bugs` and the limit in `ReplicationTest`, at e0ffc10b | They are stricter on the whole. The ten deleted seeds still passed, so their removal hid nothing. |
| The existing planted patches | They plant the same bugs, in a changed context. |
| `HeadContract`, `Aftermath` and `Recoverer`, at ca9b5fed | They are stricter. |
| `Machine`, `StartFaults`, `Cluster` and `NodeChores` | They are as strict, with the same random draws. |
| `Contract`, `ClockDriftTest` and the resend in `ReplicationTest` (pending) | They are as strict. The new excuse covers only a machine that is both ignored and too slow, and the known issue has moved to `OutlivedLeaseTest`. |
| `ShortenedSegmentTest` | It is stricter, with many cuts in place of one. |
| `BadFilesIT.largeValuesOutliveABadWriteOfACompaction` | It was deleted. `BadlyStoredValuesTest` forces the compaction that it only hoped for, and is stricter, though it runs on no real node. |
| `TreeWritesTest`, `EditedBackupTest`, `ApplicationDataIT` and `OldRowsIT` | Their former known issues keep their cases, and now require more. |
| `ArchiveKeyTest.aRestoreAppliesNoRevocationThatNoNodeMade` | It was split into a test of the doubt and one of the refusal, in `RestorationTest`. Together they are as strict. |
| The former known issues of `StatementsTest`, `ArchiveRetentionTest`, `HeadVerifierTest`, `RecordFilesTest`, `SlowLeaderTest`, `GuardTest`, `GuardedApplicationTest`, `JarLibraryTest` and `RestorationTest` | Only their marks were removed. |
| `MajorityClockTest` (pending) | It keeps both cases, and requires a refusal and then the right date. That is sound. |
| `MosaicTest` (pending) | Its former known issue keeps its case, and what is left has a new one. |
| `ImportCommandTest`, `AccountSheetTest`, `CommandsIT` and `ManualIT` | They are as strict. Every sheet that was refused still is, since none passes without its totals. |
| `CutOffIT`, `SessionIT` and `AheadOfReadsIT` (pending) | They are as strict. A session without a token is no longer told Pending, and that is asserted. |
| `TrustIT`, at efebe306 | It is as strict as at d4b21cb0. Only the place of the new row is free. |
| `day.py` and `reads.py` | They are sound. The first still demands exact balances. The second excuses only a put that met a cancellation, and has a test of both sides. |
| The other changed tests | They only gained cases, or followed a changed name, signature or constant. |

## The earlier review's findings

| Finding | Verdict |
| --- | --- |
| `SetBackClusterIT` avoided a holder that `status` could not name. | It is settled. The product was mended, and 2fc4aba7 gave the test its client of all nodes back. |
| A hand-over can be lost during an upgrade from 0.2.0. | It is not settled. `OlderRollingUpgradeIT` waits to avoid the case, no test shows it, and the known issues do not list it. It costs an election, and no data. |
| The simulator excused an Invalid write that `recover` commits. | It is settled by ca9b5fed, which requires the listing and adds the scenario. |
| The collapsed link's workload had been changed twice. | It is settled by 1fe0829c. Both earlier workloads pass with their own limits. |
| `RejoinTest` was turned round for a rebooted node. | The argument in `reboot-while-members-are-gone.md` holds, so the wait is right. That page still names the old test as a known issue. |

## Arguments that no fix is possible

| Open bug | Verdict |
| --- | --- |
| A resumed snapshot votes (`resumed-snapshot-votes.md`). | The argument has a hole. While only a process is paused, the rest of its machine runs, and in a snapshot nothing does. A small second process that records gaps in the witness folder would tell the two apart. Only a pause of the whole machine looks like a snapshot, and one that stops the clock already counts as a reboot. |
| Founders on old images go on alone (`outvoted-founders-go-on-alone.md`). | The argument holds for what 7954f79f has left. |
| A majority on old images serves (`old-disks-on-a-majority.md`). | The argument holds, since a power cut leaves the same bytes. |
| Old images with old clocks issue an ID again (`dated-terms.md`). | The argument holds while terms must be ordered. |
| A fork within a term is missed once the log is trimmed (`signed-heads.md`). | A fix is left to try. Nodes could keep one running hash a second, about 1.4 MB a day, and a head could carry the last of them. Any head over a second past the fork would then prove it. An archive also has the trimmed entries. |
| A replaced cluster goes on (`replaced-cluster-is-not-told.md`). | This is a trade, since a lease on the archive cured it in a try. An optional lease is left to try. So is a take-over that waits until the old voters have answered, or the operator vouches that they are stopped. |
| A restore ends early (`restore-ends-early-in-silence.md`). | The argument holds. |
| Sound rows are not put together (`every-state-is-damaged.md`). | The page itself says that it has no proof. The listed case has a fix (pending), and old tables of balances remain open. |
| A lone node on loopback archives to its own disk (`lone-voter-archives-to-its-own-disk.md`). | The argument does not hold. A trial could state in its configuration that the own disk is meant, and every other node could refuse. The look at the table of mounts (pending) covers only a part. |
| `recover` commits an Invalid write (`recover-commits-an-invalid-write.md`). | The argument holds, and `LossyRecoverTest` shows that the two disks have the same bytes. |
| A leader with two slow clocks shows an Invalid write (`clock-drift-outlasts-lease.md`). | Statuses have a fix (pending). A round for reads alone was tried after this review, and its author found that no client then sees its own write as pending. The argument holds if that is required. |
| A restored fork calls commits Invalid (`restored-fork-calls-a-commit-invalid.md`). | The argument holds, as long as a restore must keep each earlier status. |
| Two recoveries issue the same IDs (`fast-clock-repeats-ids.md`). | The listed case could be fixed, and e39573b8 did so. The page admits a remainder, which has neither a test nor a row. Refusing a date that the terms have passed would narrow it further. |
| A request that 0.1.0 forgot runs again (`earlier-spelling-pays-twice.md`). | The argument holds. A cluster that never makes the declaration is safe. |
| A late capture takes a new hold (`hold-of-the-first-release-frees-its-name.md`). | The argument did not hold, since the declaration need not free the names. That fix is pending. |
| Payments get early dates (`slow-clock-dates-payments.md`). | The argument did not hold. The nodes cannot know the date, but they know of their doubt, and can refuse. That fix is pending, for doubts of over a minute. |
| The retention deletes early under slow clocks (`retention-takes-dates-for-ages.md`). | The argument does not hold. Monotonic running time, added up on disk, is a lower bound of a copy's age, and a bucket has dates of its own. There has been no try, and there is no test. |
| An impure extractor spoils its index unnoticed (`class-path-application-keeps-its-index.md`). | There was no argument. A check after each start and each day is pending, with a test for the time in between. |

## Since the review

`LogArchiveIT` has its unpaced writer back, until the outage's log is trimmed. Only the bound on the logs' size is then checked at the lower rate. `ArchiveFaults` keeps its faults, and runs `recover`.
The retention counts running time. The reviewer has not read these answers.

## A second reader

Another model that wrote none of this read every change to an existing test, checker or simulator rule from 8f0a12f5 to 902aa810. It ran nothing. No test was turned round to assert a bug, and none was given an easier limit, timing, workload or seed.

| Test | Verdict |
| --- | --- |
| `CutOffIT` | It is slightly weaker. Its case of a Pending write on a session without a token rightly went, since that write now commits first. But the test of mixed calls no longer checks that a session with a token is told of a lost unary write. |
| `ArchiveFaults` | Its faults and checks of safety are the same. If most logs are unsound, it now demands progress only after `recover`. That is justified, though it does not assert that the nodes had waited. |
| `LogArchiveIT` | It is stricter, since the outage's log must be trimmed under an unpaced writer. The bound on the logs' size is still checked only at 4 MB a second, so that part stays weaker than before 47378950. |
| `LetterRead` | It is as strict. It was changed after a seed failed, but the manual states the refusal that it now excuses, and it also demands that refusal. |
| `Contract` | It is as strict, but for a machine that is both ignored and too slow. `OutlivedLeaseTest` judges that machine itself. |
| `ClockDriftTest` | It now asks whether a write may be shown. Its questions about statuses and its known issue are in `OutlivedLeaseTest`, and together they are as strict. |
| `DamageTest` | It is stricter. The mark stays, and no entry may be lost without a report. One case calls the upkeep more often, because a bad record is now read again before a trim. |
| `MosaicTest` | It is stricter. The refusal that it dropped was the bug. A refusal is still required where both states lack the same versions. |
| `MajorityClockTest` | It is sound. Both former known issues keep their clocks, and require a refusal and then the exact date. |
| `SetBackClusterIT` | It is stricter, since only three messages of a hand-over excuse a failing `status`. |
| `AheadOfReadsIT` | It is as strict. Its session has the token that a Pending answer now needs. |
| `SessionIT` | It is as strict, for the same reason. |
| `FrozenFormatsIT` | One assertion was turned round, from the bug to the fix. The declaration no longer frees a hold's name. |
| `HoldsTest` | It follows the same fix, and its former known issue no longer makes the declaration. |
| `UnfinishedUpgradeTest` | It is as strict, and has that case with the declaration. |
| `OldRowsIT` | It only gained assertions. |
| `ReadsTest` | It is stricter. The query that finds nothing now has the same code in both versions, and a new case requires that Pending code is refused. |
| `ReplicationTest` | It is as strict. A resend must now wait for the commit, and must still get the same ID. |
| `SimulationTest` | It is as strict, and still requires a resend of a Pending write. |
| `ReissuedIdsTest` | It keeps its assertions, and runs under the newest protocol again. A spell of fast clocks only keeps its cases reachable, as in `VotingTest` and `RollCallCopyTest`. |
| The planted patches | They plant the same bugs, and four more now name a scenario. |
| The other changed tests | They only gained cases, lost a known issue's mark, or followed a changed signature. |

It found no new test that fails as days pass. A week after its freezing, the folder of 0.3.0 will refuse dated rows, but `FrozenFormatsIT` writes none there. The older folders have no ledger's date, and so start at the present one. A new payment in that test would need `advance-time` first.

Three results may depend on chance. These are leads from reading, and none was seen.

| Test | Risk |
| --- | --- |
| `SetBackClusterIT` | `status` does not ask all nodes at one instant. Amid a hand-over it could say only "out of touch with a majority" or "a majority to renew its lease", and either fails the test at once. |
| `LogArchiveIT` | On a busy machine the unpaced writer may leave a second backlog, which must then be trimmed within two minutes. |
| `MosaicTest` | Its random rewind leaves background compactions on, and is skipped if nothing can be rewound. So it can check nothing and not fail. |

Every commit that the journal has newly named since d4b21cb0 is on main.
