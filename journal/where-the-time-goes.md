# Where the time goes, on seven machines

## The questions

One 32-core machine cannot hold seven nodes and their drivers at 90,000 transactions a second, nor seven copies of 300 million keys. So only separate machines can answer these:

1. At market close on 300 million keys, how far is a write's wait from its limit, and what are the machines doing meanwhile?
2. Do the rig's gains over release 0.4.0 hold where every packet costs processor time? What ends the rate there?
3. What does a lost leader cost at the peak, and can an empty replica join at that size?

The smallest cluster that answers them has seven nodes of 8 cores, two drivers in the east, one in each other region, and a machine for the archive.

## Method

The build was `14d7e72d`. The machines were AMD EPYC virtual machines with 8 cores, 32 GiB and 24 GB of disk. Round trips were 20, 48 and 64 ms, with 1 ms of jitter, 0.01% loss, an MTU of 8,500 and BBR.
Packets pass through a tunnel on each machine's own cores, so a round trip inside a region takes 2 ms, which the floor does not count. Nodes had their defaults, but for 2 GiB of log and 3 GiB of history.

The main run was `bench market-close --full --accounts 100000000 --details-bytes 16 --seconds 60`, seed 70107. That is the full count of keys, but not the 400 GB, which no machine had the disk for.
A script read each machine's `/proc/stat`, disks and threads' `schedstat` every 2 s. All figures are from single runs. Every balance and event was checked, and 1% of the banks' payment rows, with no violation.

## The first table

Machines are counted in cores of their 8. *Computing* is the node's process, *sending* is the rest of the busy time, which is nearly all the tunnel, and *withheld* is what the host took. The range is over the seven nodes.

| Phase | Took | Limit, and how it is counted | Half; 90%; all finished | Computing | Sending | On disk | Withheld | Idle, and for what | Why the last were last |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Open 100 million accounts | 454 s | 150 s: a follower's present work on all 8 cores | 473; 479; 481 s, with compaction | 2.4 to 4.9 | 0.3 | 0.1 | 0.5 to 1.0 | 2.0 to 4.7, for the leader, which ran most calls a second time | The same work on slower machines. The tail is 2 s |
| Hash those accounts into the tree | 174 s, during the peak | 0 s: 94 s of one core would have fitted into the load | 719; 719; 719 s | 0.5 | | | | It had not begun until the first payments came | No tail |
| Read the books | 85 s | 2 s: 90 s of one core, over seven machines | One node did all | 1.7 there | 0.2 | 0 | 0.3 | 5.7 to 7.1, for one thread on one node | All the work was its own |
| Market close, 5.4 million writes | 60 s, as offered | 60 s | All at once | 3.4 to 5.2 | 0.7 to 1.1 | 0.1 to 0.4 | 0.3 to 1.5 | 1.1 to 3.0, for the next message | See the next row |
| **One write in it: the excess** | **31 ms; the slowest 1%, 107** | **6 ms:** two crossings of the region at 2 ms each, and 2 for jitter, a sync and the work | | | | | | | Threads waited to run for 10 to 50% of the time |
| One event: the delay | 37 ms; the slowest 1%, 2,089 | 20 ms, half a round of the feeds | | | | | | | Both central nodes' feeds were behind their tails for 35 s |

Where an eastern write's median of 32 ms went, by the nodes' own timers:

| Stage | Median; p99, ms | Limit |
| --- | --- | --- |
| The bank to its node and back, with both sides' turns. This is the remainder | 12 | 2 |
| The run on the follower | 2; 18 | 0.1 |
| To the leader, and the watermark's way back | 8.5 | 2 |
| The leader's commit, less the 20 ms of the floor | 10; 42 | 1.5 |

**The machines mostly waited, and for the host.** Nodes had cores idle while the host withheld others, so each thread that is woken may wait for milliseconds. A write passes about 14 threads. The same stages take 5.5 ms in all on the rig.

## On a million accounts

| Run | This build | Release 0.4.0 |
| --- | --- | --- |
| Market close for 30 s: excess p50; p99, ms | 29; 107 | 36; 152 |
| The leader; the busiest follower, µs a transaction | 29; 38 | 33; 42 |
| The leader frozen at 70,000 a second: gap; `recovery_s` | 0.51 s; 5.8 | 0.48 s; 6.7 |

The hosts withheld 0.2 to 4.5 cores, on other machines from minute to minute, and the drivers' too. A later run of this build had a median wait twice as long. **So these pairs show no more than the sign.** Capacity was not measured, as 90,000 a second was at the limit of 100 ms.

Two tries in one run, switched every 10 s on all nodes, at 70,000 a second:

| Try | An eastern driver's median wait, ms |
| --- | --- |
| Neither | 57 to 87 |
| A spinning process in the idle class on every core, so that no core sleeps | 84 to 119 |
| The node confined to five cores | 50 to 78 |

I had guessed that spinning would spare the wake-ups. It only used up the machine's share of its host. Confining looks better, but the hosts changed too much to be sure.

## What broke

`drill design-size` ran next, with one driver, so that all banks were in the east. It ended in its first fault.

| Seen | Cause |
| --- | --- |
| A follower that had been stopped for 15 s had not caught up after 150 s | It applied 65,000 to 110,000 a second with 2.5 cores idle. The busy leader fed it |
| 20,000 to 130,000 writes were unanswered all the time | Feeds that were behind took 0.6 to 1 core of each busy node, and the collector as much again. See [a long tail](long-tail.md) |
| The lead moved twice during the import, once at 40,000 a second, and twice on an idle cluster | The rule took a withheld core for a slow leader, though the successor was no better |
| After a failover, commits fell to a tenth for 0.8 s, a second after the election | The new leader's executors and compiler waited to run for three quarters of the time |
| The disks filled after 23 million writes, and writes stopped | They were too small for that. The archive had stopped too, since I had given its server too few volumes |

## What this chose

- Fewer hand-offs between threads on a write's path, since each is a wait for the host.
- Less work after the commit, which is 8 to 12 µs a transaction on every node, and as much as all the rest.
- Catching up, the feeds' tail, the tree during an import, and reading the books on more than one thread.

## The second run's questions

Do the mends of what broke hold at the full size? Does the drill then pass, and what do the cheaper step, executors and drain gain beside release 0.4.0?
