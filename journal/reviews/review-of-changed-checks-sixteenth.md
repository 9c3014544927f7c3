# Sixteenth review of the changed checks

A reviewer (a model) who wrote none of the changes read the existing tests and measures that changed from df288d4f to 31cb014f, and with the pacing of storms and the deletion of the beat of eight writes. The reviewer ran nothing.

No seed was changed. The checks that are called weaker below were so when this was written.

| Check | Change | Verdict |
| --- | --- | --- |
| `hot-keys`, the client transactions (e766aac2) | By default, nine members with a counter each replace one member with one counter | **Weaker.** About 28 contenders share a key, where 256 did. In `BenchIT`, each of the four contenders now has a key to itself, so its check for lost updates meets no conflict |
| The benchmarks' floor (89090bc6) | A voter is left out while the leader misses it and it does not answer the driver | It is right, since a floor counts only the nodes that are up. A voter that is cut off or catching up still counts. It is **slightly weaker** in one case: a voter so overloaded that it answers neither is left out too, and no figure shows that. A drill's excess and `recovery_s` cannot be compared with earlier ones |
| `ElectionTest`, the trickle (e744a8b3) | The test that a leader stays for 15 s and then gives way is deleted. Another now kills a follower first | Both had required the stall that was fixed, and `StuckLeaderTest` is stricter, with 3 s on the same throttle. **One gap is left.** The rule that a leader steps down once an entry has waited 20 s remains, and the reviewer found no scenario that still needs it |
| `SteadyLeadTest` | The test of a shaky host was replaced by its opposite in e744a8b3, and restored in c9abdf75 | It is as strict, since every earlier case is back word for word. One new case is a listed known issue |
| `ReadsTest` (35dab118) | The test that a dropped or changed query is answered at an earlier version is now expected to fail | It is **weaker, with reason.** The fix leaked data and was undone, and the bug is listed again. A new test requires the refusal of the same call, so the two can never both pass |
| `StoredRowTest` (baa52abf) | A type with extras may gain a number beside a numeric extra only if it declares it | It is stricter about renames, and **narrower** about what must stay readable. The changelog says so. The known issue beside it and a new passing test demand opposite results for the same row |
| `FeedSeatsTest`, which is itself new (ebe7ced4) | It watches for 1.5 s after a pause, and not for 2 s, that no feed moves | It is **slightly weaker.** The span was cut in the commit that changed when feeds move, whose message gives no reason for it |
| The client's `MEMORY_NANOS` (3a5d099c) | A node that was left is remembered for 32 s, and not 16 | **It was raised to make a test pass,** and no gain was measured. It looks harmless, as the memory counts only for a node that reports no wait, and never for more than the home's wait. But it now outlasts the 20 s that the lone client's test watches, so that test cannot see the client go round again. The journal says that the test fails on 11 of 20 other seeds, and did on 9 before |
| `DrainTurnsTest`, `ScannedBatchTest`, and four cases in `InterruptedDrainTest`, `RecordFilesTest` and `RocksModelTest` | They are deleted, and `ExecutorBench` no longer scans ahead | That is sound. Each needed `DrainTurns`, `Engine.prepare` or `ScannedRequest`, which are gone |
| `GatheringTest`, `BeatTest`, `LoopsTest` | They lose the cases of the beat of eight writes | That is sound, as the rule is gone. The other expected values are the same |
| `ErasedFieldsTest`, `DamagedHistoryTest`, `ReferenceSearchTest` | Five known issues must now pass | They are stricter |
| `VotingTest`, `MemberCommandTest`, `LossyRecoverTest`, `ReplacedMachineIT` | A limit is 1 s in place of 3, and there are more cases and assertions | They are stricter |
| `RelayTest`, `BulkIndexerTest`, `GeographyTest`, `InflightProposalsTest`, the patch `never-resend` | They follow a shared helper, a name or a signature | They are as strict. The other changed tests only gain cases |
| `rig --noisy`, `--node-cores` and the emulated tunnels | These are new options | The defaults measure what they did. With noise, the excess is that of all banks, so it cannot be compared with the quiet rig's |

Since then, `BenchIT` has 36 contenders, so that four share each key again. The others are unchanged.
