# Deleting what showed no gain

**Decided:** a speed mechanism stays only if whole nodes have shown its own gain. The ones below went.
**Still holds:** yes.
**Superseded by:** nothing.

## The problem

Release 0.5.0 kept every change that was meant to be faster, also where [eleven pairs of runs](own-gains.md) resolved no gain. Several of them then bred bugs. Commit `e416c52b` has the code of all.

| Mechanism | Why it went | What is known of its gain |
| --- | --- | --- |
| [Second copies to a lone voter](lossy-links.md) | It slowed a lossy link that is nearly full. By reading, large entries that small ones overtake also passed for lost packets | None for seven healthy nodes. Whole nodes never ran under real loss |
| Reused arrays for proposals | One stale pointer would have corrupted a commit | A quarter of the leader's garbage, counted and never timed |
| Telling the watermark before the next entry | It cost the leader's `core` 0.6 µs | The same median with and without |
| [Scanning a batch in stages](runs-in-stages.md), with the prefetch of request IDs | A run's tokens and record had two sources, and the store's views had a call for it alone. Commit `df288d4f` still has it | On whole nodes, the executors' time moved by 3% either way, which is within the noise. Timed batch by batch, it saved about 0.1 µs of a follower's 21 |
| [The drain's short turns](even-work.md) | The engine held rows that were written but not shown, and five other calls had to finish or drop them first. Commit `df288d4f` still has them | No shorter p99 in eleven pairs, and 0.1 µs more in the drain. The flush keeps its pace |
| The quick level of compression within a region | It was one more rule | Within the noise |

## What it cost

A cluster whose deciding region has one voter pays a round trip for each lost packet again. In the simulator, with 80 ms to that voter and a floor of 40 ms, a majority has an entry after 123 ms at p99 where it took 66, if 1% of the messages stall.
At 3% the median is 87 ms where it was 40.5. The nearly full link is back at 42 ms from up to 66.

## What all fixes so far cost on the rig

`bench rig --rate 90000 --seconds 30` ran three times in turn, on a quiet virtual AMD EPYC of 32 cores. No answer was wrong.
`7debc7d5` has these deletions, that of [the merges in Java](own-merges.md), [the new admission of memory](admitting-memory.md), and the checks of stored fields. None was timed by itself.

| | `e416c52b` | `7debc7d5` |
| --- | --- | --- |
| Seeds | 439483669, 804509290, 172775659 | 699252342, 259166882, 386367299 |
| Excess p50, ms | 6.0, 4.3, 4.3 | 4.5, 4.4, 4.3 |
| Excess p99, ms | 1,475, 14.7, 13.7 | 13.1, 12.8, 13.1 |
| The leader, µs a transaction | 27.5, 22.4, 21.8 | 22.2, 22.1, 21.3 |
| The follower | 33.8, 29.3, 28.7 | 29.4, 29.1, 27.5 |

In the very first run the host withheld 102 s of processor time and the driver was 0.8 s late, so it shows nothing. In the others it withheld under 2 s. No cost shows.
These runs are too short for compaction to settle, so they say nothing of the merges at the design size. The capacity was not measured.

## The beat of eight writes

It could only matter to thin streams, so it ran [on seven machines](fewer-wake-ups.md#method) at 50,000 a second, where nodes served 1,000 to 22,000. In 22 turns, a fixed beat had 1.01 ± 0.04 times its median excess, and 1.12 ± 0.08 times its p99.
Two nodes that served 7,500 and 9,500 were 0.2 to 0.3 ms slower with the fixed beat, but only 0.03 of that lay in the stages that a beat touches. So it went too. Commit `df288d4f` has it.

## What the deletion uncovered

A scenario of the simulator failed without the early watermark. It had passed on one seed in five before, and [the fault was in the election's backlog](bugs/backlog-ends-while-an-executor-holds-it.md).
