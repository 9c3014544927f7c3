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
| The quick level of compression within a region | It was one more rule | Within the noise |

## What it cost

A cluster whose deciding region has one voter pays a round trip for each lost packet again. In the simulator, with 80 ms to that voter and a floor of 40 ms, a majority has an entry after 123 ms at p99 where it took 66, if 1% of the messages stall.
At 3% the median is 87 ms where it was 40.5. The nearly full link is back at 42 ms from up to 66.

## What the deletion uncovered

A scenario of the simulator failed without the early watermark. It had passed on one seed in five before, and [the fault was in the election's backlog](bugs/backlog-ends-while-an-executor-holds-it.md).
