# The rig: a yardstick on one machine

**See also** [the noisy rig](noisy-rig.md), which stalls cores and links as the hosts of virtual machines do.

## The problem

On seven 8-core machines, 0.4.0 holds 120,000 to 150,000 a second, and the busiest follower's processor time ends it. Seven machines are too dear for judging each change.
Seven nodes that share one machine measure that machine. So `bench rig` gives a leader and one follower cores of their own, and something else must vote and take the other 72% of the writes.

## What stands in for the other nodes

| Option | Result |
| --- | --- |
| Nodes with their storage stubbed out | An earlier experiment. Cheap, but they give wrong answers, need switches in the product, and break with each rewrite of the store |
| The other writes go to the leader | Not run. The leader would need the cores that it is being measured on |
| Three voters | Not run. A follower beside the leader would make a majority with no link in it |
| Three unchanged nodes | 128,318 a second. The remaining 22 cores were 0.67 busy at that rate |
| **Two unchanged nodes** | 132,168 a second, and 0.55 busy |

Unchanged nodes let every check run, replicas' digests included, and work for any release.

**A wrong guess:** large clumps would make a stand-in cheap. The two stand-ins together still take about 58 µs for each transaction of the cluster, and the driver 22 to 29, a third of it in the link emulator.
So the remaining cores are full at about 240,000 a second with 0.4.0's nodes. Stand-ins get cheaper with the release, so nodes that cost half as much should leave room for over 330,000. That is arithmetic; no such rate has been offered.

**With `--cores 8` the rig is the limit.** Its 16 remaining cores were 0.88 busy at 177,000, where the follower was 0.59 busy. The result said `limited_by_rig`. Judge eight cores by the leader's `core` thread, or on more machines.

## The search

Near the limit, a step fails or holds by whether a compaction or the host takes a core during it. One run of the example failed 114,000 and later held 128,000. A bisection would have ended under 114,000.
So the rate goes up and down like a staircase, and the answer is the held rate that the fewest steps contradict.

## Backlogs

0.4.0 has no measure of how far its index is behind, and a later release may put off other work. So a confirming step watches what a node's threads use after the load stops.

**The first rule was wrong.** It allowed 5% of the step's time, and no rise in the files that wait for compaction. It failed 45 s at 110,000 on a follower that was 43% idle. The indexer needed 1.2 s afterwards and compaction 5.3 s, and the files went from 5 to 13.
That is standing work: over 120 s the files climb to 20 and fall to 8. The rule now allows for it. It has not yet met a real node that puts work off.

## Overload

The first measure was all commits over the capacity, and gave 1.39: the stand-ins kept up, and hid that the follower's banks waited 7 s. It now takes the lesser of that and the follower's own pace.

## Release 0.4.0

These are single runs on 32-core AMD EPYC virtual machines, with no wrong answer in any. The host withheld up to a tenth of the time in some steps, which `stolen_share` shows.

| Run | Capacity | Excess p50; p99 in ms | µs on the leader; the follower |
| --- | --- | --- | --- |
| Five cores, seed 715183122 | 132,168 | 8.6; 30.7 at 90,000 | 27; 31 |
| The same on a machine whose host withheld nothing, seed 260254382 | 144,424 | 8.8; 35.8 at 90,000 | 25; 30 |
| The same with `--voters 5`, on another machine | 128,318 | 10.6; 33.5 at 90,000 | 30; 34 |
| `--cores 8` | At least 172,182 | 10.0; 30.8 at 140,000 | 22; 26 |
| `--full`, seed 584925003 | 99,803 | 14; 62 at 89,000, and events 80 at p99 | 25; 40 |
| `--application example`, seed 948541285 | 120,952 | 10.8; 31.6 at 90,000 | 31; 34 |
| `--vary`, seed 165803947 | 40,317 | 10.3; 65.3 at 30,000 | 45; 51 at 48,000 |

- **Like runs on different machines differ by 9%.** The spread on one machine has not been measured, so a gain of 5% is not yet known to show.
- That varied shape failed with the cores half idle, on a p99 that hovered about 100 ms from 40,000 to 54,000. Its capacity is therefore noisy. A 5 s step also holds too few of its 2 s pulses, and offered about 6% under its rate; `--step-seconds 6` has whole pulses.
- **Overload:** offered 198,000, the follower's banks got 0.81 of the capacity, and the lead did not move.
- **120 s at 120,000 did not hold:** its p99 was 307 ms, with no growing backlog, while the host withheld a tenth of the time. So the confirmed capacity is not known yet, and may be well below that of short steps.
- The example was moved to `RECORD` tables before these runs, on the earlier finding that compaction of its `APPEND` tables took 5 to 9 µs. The two were not compared again.

## Where the excess goes at 90,000 a second

These are medians from the nodes' own stages in the first run above. Medians do not add exactly.

| Part | ms |
| --- | --- |
| On the follower, from arrival until proposed | 0.9 |
| To the leader and back, beyond the commit itself | 1.3 |
| The commit, beyond its 20 ms: syncs, packing, the emulator and its jitter, and a stand-in's answer | 3.2 |
| The rest, by subtraction: the driver, the client, and the client port in both directions | 3.2 |
| **All** | **8.6** |

At p99, the first stage is 5.8 ms and the commit 12.4, of 30.7. The commit includes a stand-in on shared cores, so some of it is the rig's own.

## Details moved from the manual

These held while 0.5.0 was begun, when the manual was shortened to what a user acts on.

From [benchmarks.md](../docs/internals/benchmarks.md), "The rig":

- The leader and one follower beside it each have `--cores` (5) to themselves. Five stand for a virtual machine of eight, and the nodes size their pools for eight.
- That follower serves half as many writes as its region sends, 28% of all, with their reads. **The excess is that of its banks.** It alone has the disk; the other files are in `/dev/shm`, unless you give `--dir`.
- Two *stand-ins*, 20 and 24 ms away, take the other writes in clumps of 60. They are unchanged nodes, which share the remaining cores with the driver.
- If 20 cores are then left, the link emulator gets two and never sleeps, which `driver_cpu_us_per_tx` includes.
- There are a million accounts with 200 B of details. Payment rows are read back for a tenth of the banks; all other checks are whole.

A step holds if the excess p99 is under 100 ms, for the stand-ins' banks too, and the lead has not moved. After the first step, at `--from`, steps of 5 s go up when they hold and down when they fail,
in strides that shrink to 3%. `capacity_per_s` is the held rate that the fewest steps contradict. The other fields describe the first step.

| Option or field | Meaning |
| --- | --- |
| `--confirm 120` | The capacity, or `--rate`, must then hold for so many seconds with no `growing_backlogs`. A search tries up to three more rates, each 6% lower. `unconfirmed_per_s` keeps the first |
| `growing_backlogs` | Judged by the processor time that a node needs after the load stops: over 2 s plus a fifth of the step's for the index or the tree, or 10 s plus a twentieth for all threads. Also over 30 files that wait for compaction, and rising |
| `--overload` | Ends with 10 s at 1.5 times that rate. Gives `overload_leader_changes`, and `overload_committed_share`: the commits over the capacity, for the follower's banks or for all, whichever is less |
| `steps` | Each step's excess, the driver's lateness, processor time by group of threads, and how busy the cores were |
| `limited_by_rig` | The nearest failures came with the remaining cores full, the driver late, or only the stand-ins' banks slow. The capacity is then a lower bound |

Short steps flatter, since all counters fit in memory and compaction never settles. With `--cores 8`, 16 cores are too few for the stand-ins and the driver.
