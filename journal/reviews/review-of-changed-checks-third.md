# Third review of the changed checks

A model that had not written the changes read 9a3b2c7, and all changes to tests and checkers from f571b86 to cfdf657.
Changes that only follow a new signature, or only add cases, are left out. No seed changed.

| Check | What changed | Verdict and why |
| --- | --- | --- |
| `Rollback` drill, `LossyRecoverTest`, `HeavyCallsIT` | [The last review's](review-of-changed-checks.md) repairs | Stricter. `LossyRecoverTest` cannot tell its one hand-over from one election |
| `Line`, `ReadChecks`, `ReplacedMachineIT` | That review's other repairs | Stricter |
| `reads.py` | Only the same identity's current read may get a notice. It may be repeated once after each lost disk | Stricter in the first point. Weaker in the second, because an empty disk excuses a repeat too, and only an old one can hold the notice |
| `day.py` | An opening balance is an entry, except in a ledger's first cycle. Every cycle is asked about at the end | Stricter. Both mistakes are planted |
| `CutOffIT`, the revoked bank | No longer a known issue. It waits for the refusal, which was due as soon as the lease ended | Weaker, because the bank is served for 10 s more. `RecentRightsTest` holds it to that time, and the known issues say so |
| `DamagedStateIT`, all states damaged | No longer a known issue. It waits as long as the other cases, not 10 s, and reads every row | Weaker in time, for which there is no promise. Stricter in content |
| `MosaicTest`, two damaged records | Deletes no table of level 0 | Weaker, because it avoids the limit that is still open. A known issue shows that limit in another column |
| `LostDisksTest`, `LostMajorityIT`, `LogArchiveIT`, `FrozenFormatsIT` | A machine may keep its logbook, and the older cases delete it | As strict. `norAfterAReboot` passes only with the logbook kept, and its old case is still a known issue, under a new name |
| `LostRevocationIT` | More revocations, and a first recovery by hand | Weaker, because no node had to refuse the caller whom only the folder had revoked |
| `LedgerOnTheStoreTest` | No longer a known issue. It has payments, and its spans have an end | Weaker, because the query that had failed, with no end, was not asked |
| `LostArchiveIT`, `ArchiveTest` | Rows retire across a hole, and must still be read. Two cases moved to `UnbrokenLogTest` | As strict. The expected answer changed with the fix, and a hole that cannot be filled still stops retirement |
| `MovedMemberTest` | A known issue and its twin stop every node for a second | As strict. The assertions are the same, and the issue stays open |
| `RetirementIT` | No period from the first row on may be reported, where it was period 0 | Stricter |
| `DamagedReplicaIT` | The uptime counts from the log's line on the damage | As strict |
| `InflightProposalsTest`, `LostRacesTest` | No longer known issues | As strict. The assertions are the same |
| The simulator's `Machine`, `Storage` and planted bug | Machines have a logbook. The patch follows the code | As strict. A lost disk loses the logbook, unless a test keeps it |
| A tester's recorded check, outside this repository | A Pending write with `ahead_of_reads` is owed no `ROLLED_BACK`. This was changed after a run had failed | Weaker: see below |

## Pending writes with `ahead_of_reads`

At a67a63e the flag had no effect on a Pending write, and `data.proto` still says "With WAIT_COMMITTED". Guarantee 5 has no exception for it.
The node's exception and the manual's "no node tracks them for you" both came with 73a7f00. So the excuse rests on a promise that was narrowed.
In its favour, both versions of the manual offer the flag only to a client that passes its IDs as `after`, and the tester's load does not.
A session that sets the flag on a Pending write, and reads without `after`, steps back in silence. The Java client keeps its own record.
The product has [since been mended](../bugs/flag-switches-off-the-notice.md), and the excuse is no longer needed.

## What was done about it

- `LostRevocationIT` again requires every node to refuse that caller as soon as `recover` has ended.
- `LedgerOnTheStoreTest` asks the query with no end too. It passes.

## New tests that could fail by chance

None asserts nothing, and those that start nodes keep the logbooks in their own folders. `MosaicTest`, `SlowTransactionsTest` and the new case of
`UpkeepTest` depend on background threads, and passed 15 runs at a load average of about 50. These risks are left:

- `NodesTest` picked the wrong leader if the follower alone took over 1 s to give its status. A tie is now waited out.
- `DataFolderTest` needs a `/dev/shm` that is on another volume than the temporary folder.
