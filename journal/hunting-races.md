# Hunting the check's races

**Decided:** every test on real nodes, clocks or threads was read against the product for what it assumes and does not wait for, while the check ran again and again beside that. Tests keep their nodes' logs.
**Still holds:** yes.

## The problem

The check of 0.5.0 failed in five runs of six, each time in another test. Mending [each failure as it came](steady-tests.md) did not converge: a run takes a quarter of an hour, and shows about one race.
Three failures had left no evidence, because a cluster deleted its logs when it closed.

| Option | Verdict |
| --- | --- |
| Rerun a failed test | No. Several of these failures were the product's |
| Only repeat the check | A run beside other work took 22 to 25 minutes, and four such runs showed two races |
| Read every test, and force what looks likely | Chosen. It found about fifty races, most of which nobody had seen. Those cures are by reading, so they are less sure |
| [Fewer clusters at once](shorter-check.md#six-clusters) | Also done. It only makes the remaining races rarer |

## The failures that were seen

| Test | Cause | How it is known |
| --- | --- | --- |
| `LedgerOnTheStoreTest` | It made 300 payments, asked for a statement since the present time, and expected one page. A compiled payment takes 6 to 9 µs, so over 100 had that millisecond's date. It now has its own clock | A copy in a loop failed in 124 of 400 runs |
| `LostRevocationIT` | [The product's](bugs/kept-certificate-takes-no-orders.md): commands passed over a leader whose revoked certificate a recovery had kept. The test now always gives that node the lead | Forced. The failed run's message was not kept, so it may have had another cause |
| `SetBackClusterIT` | It had two notices of a break, 1,001 terms apart. Two nodes had elected a leader before the third ended its roll call, and that one added its own jump of 1,000. It copies the best log first, so nothing is lost. The test now requires one notice of the loss, and none twice | Forced once, with a slow link. Leaving the jump out would change a rule that safety rests on |
| `ValueFilesModelTest` | The tests' stand-in for a crash copied a table that a compaction had just created, and then a manifest that named it. The list of names had not changed. It now starts over if any size changes | By reading, from the error: 2,367 bytes expected and 0 found |

## The rebuild that was feared

`ArchiveRepairIT` flipped a bit in the first record of the first segment that the archive lacked, and once did not see its node refuse to rebuild. These are the ways to start without that refusal:

| Way | Finding |
| --- | --- |
| The archive had all earlier log, and trimming made the flipped record the first. Nothing then shows the log's base to be committed, so the node sets its data aside and waits for a peer | Forced. The symptom was the same, nothing was rebuilt, and all 48 rows were right once the peer ran. It needs only ordinary timing |
| The bit misses every record | Forced. The log is whole, and the rebuild is right |
| The state still opens, is put together from its remains, or is rebuilt from the log alone | By reading, each needs files that the test deletes, or a log that was never trimmed |
| The node is confirmed meanwhile | That needs its peer, which is down |

Which of the first two the check met is not known. No way was found on which a node rebuilds on a log that has lost commits. The test now flips a known row behind four others that cannot be trimmed.

## Faults of the product that the reading found

- The Java client resends after some 35 ms of silence, and so could make a pin twice. It now releases the second.
- [A command took its own slow start for a silent node](bugs/command-takes-its-own-start-for-silence.md).
- `failover` ended half done if the leader said for a moment that a standby had not caught up.
- `bench` left a replica out of its comparison if its status came over a second late.

## What the tests assumed

None of these was seen to fail, unless the row says so.

| Test | It assumed | Now |
| --- | --- | --- |
| Every `small()` cluster | That each node knows its peers to be confirmed. It learns that from greetings 1.25 s apart | The start waits for it |
| `LostMajorityIT` | That the replacement had caught up once the other two served. That no margin means an outage, which a planned reboot needs; it also goes when only the other node misses the third. A status within 1 s | Waits for each |
| `TrustIT` | That an export is recorded once, though a client resends to a second node. That its row preceded the last sync. That one `status` hears all three | The export asks one node, the sync comes last, and it waits for all three |
| `OperateIT`, `MembersIT`, `ArchiveOwnerIT` | That `cp` finds every file of a running node's data or archive | They leave the data out, or pause the node |
| `OperateIT` | That no warning follows `cert rotate`'s advice | It looks for the advice |
| `MembersIT` | That a new node answers within 1.5 s, and has caught up for the leader | Waits |
| `FoundIT` | That the reply to an order outruns the port's reopening. That a-1 knew the first commit | Repeats the order as the command does; reads there first |
| `StateTransferIT` | That a version outlives a history of 1 s after a backup's audit row | Compares before that backup |
| `FailoverIT` | That what a non-voter serves is on its disk | Waits |
| `ArchiveOwnerIT`, `ReplacedMachineIT`, `LostWriteIT`, `UpgradedFolderIT`, `LostRevocationIT` | An election within 10 s; a third confirmed voter; that one node's recovery meant both; an audit row within 1 s; a second scan | Each waits |
| `ClientIT`, `OperatorDayIT`, `GatewayIT`, `CommandsIT` | That the client does not resend. If it does, a first write can be a duplicate, and a refusal can end as `UNKNOWN` | Tests that need the first answer use a client of one node |
| The tests of damage | That a log had been outgrown once its first segment was gone. That one holds only the founding | They wait for the segment of the first row |
| `FullDiskIT`, `LogArchiveIT`, `PassingReadErrorIT`, `BadFilesIT` | That no follower lags | They wait |
| `FullDiskIT`, `DeletedLogIT`, `FillingDiskIT` | That no flush comes between two steps | The order is fixed |
| `OutsideCheckIT` | That some client reads back a write that is then undone. One run had a single such case | One more kind of client never waits for a commit. It reached the case in 16 cuts of 16 |
| `StartCachesIT` | That a training at the lowest priority gets cores within nine minutes | A stand-in for `nice` notes the request |
| `ThrottleTest` | That a released process gets 0.15 cores. It failed beside seven busy threads for each core | The process must be runnable at each of 100 looks |
| `GuardTest` | That its process is not frozen. It failed in 4 of 8 runs that were | The guard has the test's clock |

The drill `failover` once got no answer from a restarted node for 31 s. That did not repeat. On four crowded cores, that node's one client loop was runnable for 13.5 s of 15.4 and ran for 1.65, which fits [the earlier guess](steady-tests.md#two-at-a-load-of-250) of a slow loop that resends keep behind.

## Two cures that were taken back

The drills' last questions were made to back off within their 30 s, and the spans of `region-loss` and `grey` to stay open until they have a commit. [The review](reviews/review-of-changed-checks-fifteenth.md) found both weaker, so the old timing is back. A stall of 2 s in such a span still fails the test.

## Wrong guesses

- A lagging follower breaks the tests of the client interfaces. With 300 ms added to that link, 13 classes passed.
- `ProceduresIT`'s hot key may lose no races at the leader. It lost 498 or 499 of 500, eight times.
- A cold TLS client misses the peers' 3 s for a handshake. It did not, beside 13 busy threads for each core.

## What is left

A process that is frozen for a second or more can still fail tests that meet the product's own deadlines. Six properties of `api` and `server` now have a fixed seed, so they try no new values. Those of `log` and `store` still do.
