# Where a write waits, end to end

**Found:** at 40,000 a second, the median excess is eleven short stages, of which none has a fifth. The tail came from one burst in which the whole machine was slow.

## Method

`bench` reports [five stages](../docs/internals/benchmarks.md#what-is-measured), which left 2.4 ms of a median of 7.2 unexplained. So a scratch build of `8f8fd474` stamped every sixteenth write in the driver and on its follower,
and every step and sync of each node. All processes on one machine share a clock.

Seven nodes and the driver had 20 cores of a busy virtual machine. The command was `bench steady --accounts 50000 --warm-up 45 --seconds 15 --check-rows 5 --no-digest`. It is one run, with no violation.
Its excess was 5.6 ms at the median and 39 at p99. With 22 s of warm-up, the busiest follower's compiler still takes 5 to 8 µs a transaction; here it took 2.

## The median

These are milliseconds beyond the links' nominal delays. Medians do not add up exactly.

| Stage | East | West | What is in it |
| --- | --- | --- | --- |
| Due, until the driver has made the write | 0.10 | 0.10 | A timer's slack of 0.05, since removed |
| Until the client's turn | 0.20 | 0.21 | [Its rest, and other clients' turns](client-threads.md) |
| Until the follower submits it | 0.76 | 0.66 | Half of the client port's beat |
| Until its proposal leaves | 0.23 | 0.20 | The runs of its batch |
| Until the leader has queued it | 0.55 | 0.91 | Packing, a busy `core`, and for the west 0.25 of jitter |
| Until the leader's step | 0.18 | 0.17 | The spacing of entries |
| Until a central voter's step | 0.93 | 0.90 | The leader's step of 0.36, and 0.25 of jitter |
| Until that voter has synced | 0.37 | 0.37 | A sync of 0.30 |
| Until the leader's step commits | 0.62 | 0.62 | Two wake-ups, and 0.25 of jitter |
| Until the follower settles it | 0.22 | 0.69 | For the west, 0.25 of jitter |
| Until the client has the reply | 0.62 | 0.53 | The client port's turn, and the client's |
| **All** | **5.30** | **5.85** | |

The emulator delivered 0.04 ms late at the median, and 2 ms at p99. How late it read was not measured.

## The tail

Nearly all of the slowest 2% fell within 0.7 s. In that burst every stage took several times as long, also those that cross no link, and syncs took up to 8 ms.
Outside it, the mean wait of any 25 ms stayed at about 12 ms or less, and the worst of those had a sync of 4 or 5 ms.

The likely cause is that all seven nodes flush and compact at the same entry, on one machine and one disk. That is an inference: flushes were not stamped.
Flushing in turn was then tried (`b86edafa`) and taken out again (`75738cae`), as one pair of runs gave a p99 of 26 ms with it and 17 without.

The p99 of 113 ms that release 0.2.0 once had did not come again in one run of that release, and remains untraced. One run of `7120041e`'s nodes had 151 ms in all regions alike, while its host withheld 12 s of processor time.

## At 90,000 a second on one machine

Commit `280d6c53` ran on 32 otherwise idle AMD EPYC cores, with seven nodes, 50,000 accounts and `--check-rows 5`. No run had a violation, and all compared the replicas. Pairs are the median and p99, in ms.

| Run | Excess | `commit`, less 20 | `sync` | The driver, µs | The host withheld |
| --- | --- | --- | --- | --- | --- |
| `steady --warm-up 30 --seconds 10` | 6.9; 16.5 | 2.4; 11.3 | 0.6; 7.8 | 59 | 4 s |
| `market-close --warm-up 20 --seconds 30` | 12.5; 33.6 | 4.5; 15.5 | 1.0; 11.1 | 46 | 14 s |
| The same again | 10.7; 23.6 | 4.0; 10.8 | 0.9; 6.8 | 46 | 4 s |

The machine holds the peak, but only one of the two runs met the aim of 25 ms. The tail of `commit` follows that of the syncs, for which seven nodes share one disk.

## A fault in the stage figures

`sequence` once had [a median above its p99 and above the longest wait](peak-on-seven-machines.md). A queue that took several steps to empty had all of its waiting divided by the last step's few proposals.
`bench` also left out medians of zero, so its two figures came from different scrapes. `StageTimerTest` and `ScrapesTest` have both cases.
