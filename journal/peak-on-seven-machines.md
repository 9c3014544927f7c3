# The rewritten write path on seven machines

## The question

The write path has been rewritten, and each change was timed on one machine. But one 32-core machine cannot hold seven nodes and their
drivers at 90,000 transactions a second. So only seven virtual machines, with drivers on others, can answer these:

1. At that rate, what are the excess p50 and p99 and the processor time, beside those of release 0.2.0?
2. What is the capacity of each?
3. What does a silent leader cost at that rate?

**At 90,000 a second the new path had longer waits than 0.2.0 in three runs of three, and saved no processor time.** [The cause and its cure](packets-at-the-peak.md) came later.

## Method

The new build was `0a9ee8d8`. Each machine had 8 AMD EPYC cores and 32 GiB. Two drivers ran in the east, and one in each other region.
Round trips were 20, 48 and 64 ms, with 1 ms of jitter, 0.01% loss, an MTU of 8,500, and BBR as the system's default. Nodes had their defaults, but for
`--memory 8GiB`, 2 GiB of log, 3 GiB of history, no archive and no start caches. Each release ran its own driver.
Both clusters stayed up and took load in turn. The idle one used 0.1 to 0.2 of a core on each machine.

The runs were small and short: 1 million accounts rather than 4 million, and 25 s at the peak rather than 120. The first pair had 20 s of warm-up, and the others 5 s on the same processes.

**The machines were noisy.** Their hosts withheld up to 3.8 of a server's 8 cores, and traffic passes through a tunnel on those cores. Under load, TCP measured
round trips of 10 to 17 ms inside the east. In every pair at market close, the new build's leader had more time withheld than the old one's. We do not know whether that is chance or an effect of the build.

## Market close at 90,000 a second

| Build | Seed | Committed a second | Excess p50; p99, ms | Longest wait, ms | Leader; mean follower, µs a transaction | Cores withheld from the leader | Driver late, p99 ms |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 0.2.0 | 91001 | 89,756 | 33; 88 | 233 | 25.7; 33.8 | 0.2 | 8.9 |
| New | 91002 | **83,634** | 205; 9,798 | 13,255 | 34.3; 36.0 | 2.5 | 2.7 |
| 0.2.0 | 91003 | 89,847 | 45; 208 | 486 | 28.1; 35.2 | 1.1 | 2.4 |
| New | 91004 | 89,553 | 92; 309 | 835 | 30.6; 36.6 | 2.3 | 2.0 |
| 0.2.0 | 91005 | 89,819 | 53; 162 | 305 | 25.9; 33.1 | 1.7 | 2.7 |
| New | 91006 | 89,554 | 95; 766 | 1,664 | 27.5; 35.1 | 2.1 | 3.7 |

In run 91002 the leader was on another machine than in the other five. Every balance and payment row was checked, and no run found a violation.
The replicas' digests were compared only in run 91001, so never for the new build.

## Where the time goes

This is the percentage of a core that the busiest threads took in runs 91003 and 91004, from `/proc`. The follower is the eastern one without the auditor.

| Threads | Leader, 0.2.0 | Leader, new | Follower, 0.2.0 | Follower, new |
| --- | --- | --- | --- | --- |
| `core` | 46 | 72 | 21 | 44 |
| Peers; now only the packer | 67 | 20 | 30 or more | 9 |
| Executors | | | 117 | 86 |
| Client port | | 6 | 63 | 64 |
| `drain` | 31 | 29 | 44 | 42 |
| `flush` | 32 | 38 | 41 | 42 |
| `indexer` | None | 30 | None | 40 |
| Compaction | 28 | 32 | 20 | 34 |
| `log-writer` | 15 | 10 | 7 | 4 |
| Optimising compiler | 8 | 12 | 8 | 9 |
| The whole process | 257 | 278 | 393 | 398 |

| New build; p50 and p99 in ms | 91002 | 91004 | 91006 |
| --- | --- | --- | --- |
| `run` | 118; 3,808 | 2.8; 125 | 4.2; 357 |
| `proposed` | 160; 308 | 97; 212 | 90; 228 |
| `sequence` | 29,662; 22,129 | 0.5; 510 | 0.3; 146 |
| `commit` | 76; 121 | 65; 122 | 58; 111 |
| `sync` | 3.6; 23 | 2.2; 18 | 1.3; 16 |
| Writes held at the gates `leader`; `execution`; `credit`; `link` | 3,408; 7,077; 8,395; 4,928 | 1,213; 471; 176; 167 | 1,292; 1,193; 616; 403 |

The first `sequence` figure has a median above its p99 and above the longest wait, so that measure had a fault, [since mended](where-a-write-waits.md#a-fault-in-the-stage-figures).

## What limits the rate

The cause is not traced, and no profile was taken. These are the leads:

- Most of the median wait is replication. `commit` takes about 60 ms over a 20 ms link, while a sync takes 2.
- `core` is the leader's busiest thread. Over 10 s of run 91006 it ran for 74% of the time, and waited for a processor for 9%.
- On the eastern followers, which relay entries, `core` ran for 42% of that time and **waited for a processor for 30 to 36%**. This was not measured for 0.2.0.
- The leader received 49 MB and 17,000 packets a second, against 32 MB and 8,600 for 0.2.0 in run 91005. Both sent about 23 MB.
- The new `indexer` takes about what the executors and the peers' threads have saved.

## Capacity

Steps lasted 8 s rather than 120, after 3 s of warm-up, in one run of each build.

| Offered | 0.2.0, seed 91007: excess p50; p99, ms | New, seed 91008, nine minutes later |
| --- | --- | --- |
| 40,000 | 20; 48 | 35; 117 |
| 65,000 | 29; 79 | Not reached |
| 90,000 | 68; 209 | Not reached |

So 0.2.0 held 65,000 a second here, with 2.0 to 2.8 cores withheld from its leader.

The new build failed its first step, and the run printed a capacity of 0. That does not tell us its capacity: the drivers were themselves 31 ms late at p99,
perhaps for lack of warm-up. Before the peak in runs 91002 and 91004, it held 40,000 a second at an excess p99 of 67 and 76 ms.
Neither capacity run found a violation. The new build's checked every balance, but only 5% of the banks' payment rows.

## Not run

There was no time to freeze a leader, for either build, or to try `-XX:PerMethodTrapLimit=0 -XX:PerMethodSpecTrapLimit=0`.
