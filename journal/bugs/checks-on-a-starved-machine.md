# Five test classes failed when the full check ran on a starved machine

Kind: test. State: fixed.

**Found by** the full check at f571b86, on 32 cores at a load average of 150 to 250. The same commit had passed twice on a quiet machine.

| Test | Cause | Now |
| --- | --- | --- |
| `MigrationTest` of the example | The product: [a slow procedure starves](slow-procedure-starves.md) | See there |
| `OutsideCheckIT`, `clear-errors` | The product: the time that a node was paused counted as its query's | [Fixed](paused-query-is-blamed.md) |
| `OutsideCheckIT`, `cycles` | [The checker](outside-check-blames-an-opening-entry.md) | Fixed |
| `DamagedReplicaIT`, the flipped bit | The test took the repair to begin after it had seen the node healthy. The uptime was 6 s longer than that. The node meets the damage by itself. A later run's log showed it 2 s after the start, in the chore that weighs the tables, and the repair before the node was seen healthy | The uptime must be shorter than the time since the log's line on the damage |
| `RetirementIT` | It took period 0 to have rows. It was sealed at 1.1, before the first write, and an empty period matches its hash with no archive | No period from the first row on may be reported |
| `DrillsIT.rollback` | The drill's process carries every link, and stood still: one status call in it took 1.0 s. The leader heard no majority for 600 ms and stepped down, as it must | See below |

## The rollback drill

It took every lost leadership for the system's fault, which asserts that the machine never stalls. Now it plays the round again if the machine is shown to be able to explain it: the links
stood still for half a lease, or the kernel says that one thread of a node waited that long in all for a processor. The nodes' own word is not taken, so one that blocks is not excused.
`rounds_starved` counts such rounds, and the eleventh fails the drill. Their histories are judged like any other.

A busy machine can so hide a leader that steps down only once. `ElectionTest.aThrottledLeaderKeepsItsLeaseWhileItRunsThousandsOfVersionsAhead` asks the same in the simulator, with no excuse.
It fails with [the reviewer's planted leader](../reviews/review-of-changed-checks-first.md#the-rollback-drill), which steps down once, 1,200 versions ahead.

**Failed try.** Watching only the links. At a load average of 155 the drill failed though they never stood still for over 67 ms: the nodes themselves were starved.

## The failover drill

At eca52f2 and a load average of 180 to 230, `DrillsIT.failover` had no violation, but no probe had been told Invalid. A probe's write is doomed only if it reaches the cut-off leader in the
400 ms that its lease still runs. The run's record was not kept, so that this was missed is inferred. The drill now plays the cut again if nobody was told Invalid, at most twice, and judges every round. The test's assertions are unchanged.

## Two more, found by reviewers

| Test | Cause | Now |
| --- | --- | --- |
| `FullDiskIT`, the history | It had to fill the disk faster than 5 s of history expires | A run that never fills the disk is followed by one with 20 s, and then 80 s. Every write of every run must commit, and one run must fill it |
| `DataFolderTest`, the other volume | It took `/dev/shm` to be on another volume than the temporary folder | It links to `/proc`, which always is |

**Cost.** None to the product.
