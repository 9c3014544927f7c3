# The first review of the changed checks

A fault test may be replaced only by one as strict. A model that had not written the changes judged those from 9bd4e92 to 7b7273e.
Nobody else has reviewed its own repairs.

## "Committed without a majority" (b935bd9)

**The old checker was wrong. The new one had a gap, now mostly closed.** Each was given 84 made-up records of a cut, with writes and cancels.

| Checker | Lawful records blamed, of 36 | Planted commits caught, of 48 |
| --- | --- | --- |
| Before b935bd9 | 8 | 20 |
| b935bd9 | 0 | 36 |
| Now | 0 | 43 |

b935bd9 missed three that the old one caught, all where no status named the leader's term. The term is now also taken from the IDs that a cut-off
node gives out. In the five still missed, nothing shows whose term it was. The old checker caught one of them, and blamed its lawful twin too.
CI's own record was not kept, so its report is explained, not disproved.

## The rollback drill

**The counting is sound. The replay hid a fault, and is repaired.** The nodes' own counters must still show 1,500 versions undone, and every round is judged.
But a leader that stopped leading failed the drill at a67a63e, and since 9bd4e92 only caused a replay.
A planted leader that steps down once, 1,200 versions ahead, passed on five real nodes. It now fails. The sound build passed three runs of three at a load average of 60 to 70.
A machine that starves the leader for 600 ms can fail the drill, as at a67a63e.

## The drills, `FaultyStore` and the seeds (72db927)

**As strict or stricter,** by reading. The drills lost a wait and an excuse. The store draws the same faults. Seeds were only added.
Seed 10734 had failed too and was missing; it is added, and passes. New kinds of fault deal old seeds anew, so these no longer replay their stories.

## Notices of lost writes (73a7f00, de70344)

**Looser only where the manual's rule changed,** by reading and by the checker's planted records. One other connection may be told of a write that its node called Pending.
Reads with `after` are now judged too. `CutOffIT` only gained a test.
The checker does not ask whether that other connection has the same identity. `Line` checks that the ID in a notice is Invalid, but not that it is the caller's.

## Other changed tests

Every removed or altered line was read. These changed what they ask:

| Test | Change | Verdict |
| --- | --- | --- |
| `DamagedReplicaIT` | The logs are deleted too | Sound: `DamagedStateIT` has the old case, and requires the data back |
| `LogArchiveIT` | Its copies lose the mark that shows them to be copies | Sound: it keeps the harder case |
| `RepairTest`, `RestorationTest`, `TransfersTest`, `UpgradesTest`, `ApplicationDataIT`, `ResendsTest`, `WritePathTest`, `MembersApartIT`, the statements' tests | Expect what a fix changed | As exact as before |
| The simulator's `Progress` | Leaves out a machine that resumed from an old image | Sound: that fault is new |
| `FullDiskIT`, the lagging node | Other rows and sizes, after it failed | Same assertions |
| `HeavyCallsIT` | Blocked calls have 45 s, not 3 minutes | Same assertions |
| `CutOffIT`, the notices | Stages its case again if the leader refuses a write | Same assertions, but it would pass over a leader that now and then refuses too early |
| `ReplacedMachineIT` | One more node gets the new configuration before the status is awaited | **Easier.** Not run without that step |
| `ArchitectureTest` | Allows `Thread.currentThread()` | Looser, but that neither starts a thread nor waits |

Four planted bugs no longer applied: `never-resend`, `never-propose-again`, `handle-forgets-attempt` and `keep-forked-tail`. They are rewritten, and the simulator catches each.
CI does not apply them, so they can go stale again.

## New tests that may fail by chance

By reading, of those up to 76e3f9e. The first two passed a run on four busy cores.

- `FullDiskIT.historyThatHasFilledTheDiskGoesOnceItHasExpired` must fill the disk faster than 5 s of history expires.
- `LostArchiveIT` and `RetirementIT` expect a particular message from a command that has 3 s.

None was found that asserts nothing. But a `@KnownIssue` test is skipped whatever it throws, and also if it passes, so it guards nothing.
