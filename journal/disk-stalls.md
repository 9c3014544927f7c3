# Stalls on one disk

**Decided:** the log writes its backlog in one request, and the engine paces its writes and deletes.
**Still holds:** yes.
**Superseded by:** nothing.

**Problem.** With seven nodes on one disk at 40,000 a second, about a third of runs stalled for 0.5 to
2 s ([baseline](baseline.md)). None did on tmpfs, or before direct I/O. The guess was that all replicas
flush together and hold up each other's syncs.

## The guess was mostly wrong

A probe appended and synced 48 KB every 2 ms, beside seven other processes. Two runs each:

| They | Its p99, ms | Its worst, ms |
| --- | --- | --- |
| Do nothing | 4-5 | 7-10 |
| Write 300 MB each, at once | 21-24 | 24-25 |
| Write the same at 60 MB/s each | 4-11 | 9-22 |
| Delete those files | 56-83 | **227-229** |
| Cut them down 8 MB at a time | 17-26 | 22-27 |

Flushing together costs tens of milliseconds, not seconds. Deleting costs more, on a file system that is
mounted with `discard`, and that explains the 557 ms sync once seen after a run. So 14c4941 spreads
flushes and staggers them, and 023abab deletes in steps. That was our second guess.

## The stalls went on

`bench steady --rate 40000 --seconds 60 --accounts 500000 --warm-up 15 --no-digest` then ran in turn on both
commits, beside a probe that wrote and synced 4 KiB every 10 ms. The machine ran nothing else, but its
host was busy, and withheld 200 to 420 s of CPU in each run.

| Commit | Seed | Probe p99, ms | Its worst | Commit gap | Excess p99 |
| --- | --- | --- | --- | --- | --- |
| b026774 | 517970795 | 16 | 40 | 34 | 115 |
| b026774 | 782699961 | 17 | 130 | 115 | 470 |
| b026774 | 583200858 | 22 | 59 | 46 | 177 |
| b026774 | 901330568 | **58** | 96 | **1,434** | 2,957 |
| 023abab | 7153978 | 10 | 28 | 87 | 303 |
| 023abab | 455159450 | 11 | 28 | 22 | 283 |
| 023abab | 916827257 | **46** | 135 | **458** | 1,558 |
| 023abab | 769837570 | **61** | 130 | **1,111** | 2,480 |

The stalled runs were those in which the disk was slow for seconds on end. But no sync came near the
length of a gap. (The other two runs of 023abab owe their p99 to a backlog from the warm-up, during which
the disk was quick.)

## The cause

With direct I/O the log wrote 256 KiB, waited, and wrote the next. It needed 23 MB/s, so it fell behind
whenever a request took over 11 ms. Each sync then covered all that had gathered during the last, so
the gaps grew. Before direct I/O, the kernel sent a whole backlog at once.

To show it, a preloaded library added 25 ms to every direct write, after the warm-up. Three voters,
40,000 a second for 20 s, with entries packed in the log:

| The log's requests | Seed | Committed/s | Commit gap, ms | Excess p99, ms |
| --- | --- | --- | --- | --- |
| 256 KiB each (428be9b) | 619701585 | 26,681 | 1,818 | 11,944 |
| **Up to 4 MiB, and a sync after each** (7b23659) | 936950217 | 40,100 | 35 | 71 |

A slow disk now costs its own latency and no more.

One later run of the seven nodes, at a239c15 on a machine with other work (seed 886392115), had a commit
gap of 11 ms and an excess p99 of 21 ms. As only a third of runs stalled, one run proves little; the
trial with added delay is the evidence.
