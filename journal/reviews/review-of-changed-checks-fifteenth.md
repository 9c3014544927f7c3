# Fifteenth review of the changed checks

Models that had not written the changes read those of [the hunt for races](../hunting-races.md), from e22497e0 on. They ran nothing.

A second reviewer read the drills' changes too, and judged the back-off of the last questions weaker as well. That change and the longer spans were then taken back.
`LogArchiveIT` has its single sync again, and a fault of the engine no longer counts as the index's. The other checks that are called weaker below stay so.

| Check | Change | Verdict |
| --- | --- | --- |
| `Nodes`, a leader with a kept certificate (13a6e719) | Is asked on the word of a follower that the folder trusts | Sound. That follower would have been obeyed as a leader before |
| `Register` (b16915f3) | Also goes by `sys.revoked` | Sound. It only ever revokes more |
| `Nodes`, `failover`, `MemberFiles`, `StandIns` (cee72796) | Ask again before the first answer, and repeat a promotion | Sound. A command on a cluster of frozen nodes now takes 15 s |
| `LocalCluster`, `Shell.eventually`, logging | Wait for greetings, return the output, mute one warning | As strict |
| `LostRevocationIT`, `LostMajorityIT` | The revoked node leads; a stronger condition is awaited | Stricter |
| `ArchiveOwnerIT`, `FailoverIT`, `ReplacedMachineIT`, `OperateIT`, `StateTransferIT`, `UpgradedFolderIT` | Wait for what was assumed, or reorder | As strict |
| `LostWriteIT` | Awaits the exit code of `recover`, not its text | As strict: the later assertions need a real recovery |
| `FoundIT` | Sends the order again after any failure but a refusal | Slightly weaker: a passing error other than a lost reply goes unseen |
| `MembersIT` | Repeats `status` and `member promote` | Slightly weaker: neither must succeed at once |
| `TrustIT` | Exports through one node, and the manual now allows an act to be recorded twice | Slightly weaker: "each act once" no longer covers an export by a client of several nodes. Its other acts can still be resent |
| `ThrottleTest` | Always ready to run, in place of 0.15 cores | Stricter |
| `GuardTest`, `PeersTest`, `JarLibraryTest` | A stepped clock, a second lane, 30 s in place of 20 collections | As strict |
| Six properties | A fixed seed | As strict in one run. Repeated runs no longer try new values |
| `LogArchiveIT`, the damaged revocation | It repeats `archive sync` until the object is whole, where it ran one and waited | **Slightly weaker.** It would now pass if a repair needed several syncs. One sync from the test's own client would be as strict, and could not come too late. **Restored** by its author in b5203444 |
| `LogArchiveIT`, `ArchiveRepairIT`'s two refusals | They assert on the `status` that showed the first text | As strict. All texts must still be in one output |
| `ArchiveRepairIT`, rotten log | It requires that the row is in the log, and that a read has met the damage | Stricter. The old test could flip nothing. The damaged value now lies under a running node for a whole `archive sync`, so any later background reader of values would race it |
| `ArchiveRepairIT`, lost commits | The bit is flipped in a known row that the archive lacks | As strict, with the same two assertions |
| `Notes.outgrowTheLogOf` | It waits for every segment that had the first row to go | Stricter |
| `DamagedReplicaIT` | Every run must fail, and one must say `UNAVAILABLE` | Stricter, as the exit code was not checked |
| `DeletedLogIT`, `FullDiskIT` | The write is repeated if a flush took it before the quota ran out | As strict. That repeats the set-up, and no verdict |
| `LargestTransactionsIT` | Its writes state no first attempt | As strict. It asserts nothing about their age |
| `BadFilesIT`, `FillingDiskIT`, `PassingReadErrorIT`, `DamagedStateIT` | Only waits, or a shared helper | As strict |
| `TakeOverPastAHoleTest` | Three new cases, a fixed clock and dates in order | The old cases keep their assertions |
| `MosaicTest`, `UnarchivedLogTest` | Two new known issues | Each asserts the right behaviour and names its failure. The second has a control that passes |
| A restore refuses at a hole before loading | Product | Sound. By the same rule the replay would have failed, but for a rehearsal whose cluster works off an old backlog, which its page states |
| The backlog counts from the leader's watermark | Product | Sound. A node that serves still puts nothing off |
| An empty replica prefers a copy | Product | Sound. Only an unconfirmed follower puts entries off, and the leader keeps its log. The gate asks the archive for seven eighths of the log, so an archive that can be read and lags by less does not stop the copy. That is within the known issue |
| Core threads pass on no priority | Product | Sound. Later changes of a thread's attributes keep the flag |
| `SetBackClusterIT` | Up to one break for each node, where it wanted one. Only the first may have a loss | **Weaker.** The product does so, and the manual now says it. A limit to list |
| `ClientIT`, the backup | It waits for all three connections first | Was **weaker**. Its author then added `BackupSourceTest`, which this review did not read |
| `ClientIT`, the pin | It waits up to 30 s for the release | Slightly weaker. `SnapshotPinTest` shows that closing waits for it |
| `ClientIT`, the write that runs again | Its ID is checked in place of `duplicate` | The effect is checked as strictly, and the flag no longer |
| `GatewayIT`, `CommandsIT` | They ask again on `UNKNOWN`, or on a partial status | Slightly weaker: an answer that is wrong in those ways only at times would pass |
| `RudeClientsIT` | The bound is 32 MiB in place of 16 | Stricter |
| `ReceiptsIT`, `HeavyCallsIT`, `OperatorDayIT`, `LedgerOnTheStoreTest` | Each waits for, or controls, what it assumed | As strict |
| `ReadRoomTest`, `IndexedStatementsTest` | New cases | Sound |
| The client releases a pin that comes late (`b7f3f3e7`) | Product | Sound |
| A query that overruns without its index gets `UNAVAILABLE` (`97aefd20`) | Product | Sound but for one case: an index whose code always fails counted as being built for good. Mended in `bc8a58d0`, which was not reviewed |
| The drills `region-loss` and `grey` (9a205295) | A measured span stays open, for up to 20 s, until it has a commit | **Weaker.** Their tests had needed a commit within about 2 s, and a stall of up to 20 s more now passes. No test stated that bound |
| A drill's last questions (c4a1af0c) | Calls wait longer, within the same 30 s | As strict, but one answer may now take up to 15 s and not 1.5 s |
| The comparison of replicas (88eb3daa) | Waits 30 s for a slow node | Stricter |
| The drill `failover` (96369e19), the outside check (06906fce) | One more write at the cut, one more client | Stricter |
| `RigIT`, `DemoIT` (77cef6bc) | The lease of test clusters, and every node must end | As strict. Neither is about a real lease |
| `SlownessIT` | The longest attempt, the present term, a disk that stays slow | As strict |
| `StartCachesIT` | A stand-in for `nice`, whose arguments are asserted | As strict. The training no longer runs at the lowest priority in this test |
| `RollingUpgradeIT`, `StarvedNodesIT`, `OutsideCheckIT` | Wait for each status, for every node, for the demo's end | As strict |
| `Rig.filesOnDisk` (a1ea2de2) | Copies again if a file grew | As strict. The same assertions get a copy of one moment |
| Kept logs, six clusters (cfc7279d, b7980567) | No verdict changes | As strict |
| The hot key's name (673ab844) | Turns count, and `status` asks about the last seconds | Sound |
| A failing index (bc8a58d0) | Is not being built, unless an `IOException` failed it | **One gap.** An `EngineException` is one node's disk too, but counts as the application's fault. Until that index has caught up, an overlong query there gets `PROCEDURE_FAILED` and is not asked elsewhere. No wrong answer |
| The optional copy (36e37747) | Only if the archive reaches that sequence number | Sound. It only ever prefers the log. It goes by the archive's end, so it sees no hole before that |
| `status`, the archive's reach (19ae1406) | Goes by the nodes that found it restorable | Sound. If none has, it still shows the highest |
