# Review of the changed checks

A model that had not written the changes read them at 7b7273e, and ran only the checker's 112 unit tests, which pass.

| Check | What changed | Verdict and why |
| --- | --- | --- |
| `faults.py`, "Committed without a majority" | An ID is judged by the calls that could have caused it | Stricter. It still catches a cut-off leader's commit, by a write and by a cancel. It now also catches those sent to any node, and cancels of requests never sent |
| `reads.py`, own writes | Reads with `after` are judged. A notice excuses only that write and later ones of its term | Stricter |
| `reads.py`, notices of rollback | One other connection to the node may be told of a Pending write | Weaker, because a notice on another connection always failed before. The API's manual now promises it, but only to the same identity's current read, and the check tests neither |
| The probe `Line` | A current read with `after` records the ID in the node's error as Invalid, not the one it named | Weaker, because a refusal for any Invalid ID passes, even one that is neither named nor the caller's |
| `Rollback` drill | No wait for the backlog, and a deeper tail. A round that falls short is replayed, at most twice | Weaker in one point, because a short round's times are left out of the figures. Its history is still judged, a leader that stops leading still fails, and the fault is harder |
| `Failover`, `OldDisk`, `Stage` | No wait for the backlog, and no crash is excused | Stricter |
| `FaultyStore` | Reads and writes flip different bits | As strict. The faults are as frequent, two can no longer cancel out, and the seed that failed is kept |
| `ReplacedMachineIT` | The third member is given the new address. Clients must refuse the old machine | Weaker, because the count of survivable failures is no longer tested with a member whose file is stale. The part on clients is stricter |
| `HeavyCallsIT` | The blocked calls have their own client, with 45 s instead of 3 minutes | Weaker, because the other write no longer shares their client, and keeps its 3 minutes. It could stall until they give up, and pass |
| `FullDiskIT` | A shared wait of the same 2 minutes, an earlier check for a crash, new cases | Stricter |
| `FrozenFormatsIT` | Starts with the frozen archive, if there is one | As strict. No assertion changed |
| `LogArchiveIT` | The snapshot loses the mark that shows it is a copy. Two more refusals | Stricter |
| `MembersApartIT` | A revoked session must end though it sends nothing | Stricter |
| `ApplicationDataIT`, `UpgradesTest` | An admin does what an operator did, and the operator must be refused | Stricter |
| `ArchiveIT` | Waits on `status` after "is listening" | Weaker, because the manual's commands no longer have to work as soon as the node listens |
| `ArchitectureTest` | Allows `Thread.currentThread()` | Weaker, because one call is exempt. It is harmless: that call neither starts a thread nor waits |
| `SerializabilityTest` | Request IDs are text | As strict. The seeds and scripts are the same |
| `MetamorphicTest` | Also writes and compares request IDs | Stricter |
| `ResendsTest` | One look-up must give `TOO_OLD`, not an empty result, and a cancel must name the first ID | As strict. The expected answer changed, and is as exact |
| `MembershipTest` | Helpers moved, and one new case | As strict |
| `LossyRecoverTest` | Waits for either survivor to lead, where the same one had to be in office | Weaker, because it also passes if the returning member deposes the leader and causes an outage, not only after a handover |
| `DamagedLogTest`, deleted | An expected failure became a property in `DamageTest` | Stricter. The same header is damaged, on many seeds, and it must pass |
| `faulty-disk.c` | Adds quotas, small disks, read errors and a filter by path | As strict. A full disk and a slow sync behave as before |

## What was done about it

- `HeavyCallsIT` is as it was before the change.
- `LossyRecoverTest` requires a survivor in office at once, and no more terms than one hand-over takes.
- The rollback drill reports the worst times of all its rounds.
- The manual says to wait for `status` before the first call, as `ArchiveIT` does.
- `reads.py` allows a notice on another connection only in a current read of the same identity. Its two new planted records passed unseen before.
- The probe `Line` records a refusal for an ID that the read did not name. It must be the caller's write on that node, or have been undone while the read ran.
- `ReplacedMachineIT` requires the new machine to count while one member's file is stale, with a margin of 0, and of 1 once the file is mended.
  The first draft timed out once at a load average over 100, and its logs were lost. Later runs there showed elections after the hand-over, and the member with the stale file cannot
  confirm the new machine if it wins one. That is the likely cause, not a proved one. The test now hands the lead back.

[An earlier reviewer](review-of-changed-checks-first.md) had tightened two of these checks. A leader that stopped leading had let the rollback drill play again, and the check for a majority had missed a cut-off leader that never gave its status.
