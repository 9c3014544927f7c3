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

The build was `b1716109`, on other machines of the same kind, with seed 70201. A round trip inside a region took 3 ms there, so a write's limit is 8. The log had a volume of its own, and a budget of 6 GiB.

## The second table

| Phase | Took (first run) | Limit | Half; 90%; all finished | Computing | Sending | On disk | Withheld | Idle, and for what | Why the last were last |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Open 100 million accounts, now with the tree | 391 s (454) | 105 s | 405; 405; 407 s, with compaction | 2.1 on a follower, 5.3 on the leader | 0.3 | 0.1 | 0.1 to 2.9 | 2.0 to 5.5, for the leader, which runs every large call itself | The host withheld 2.9 of its cores. The tail is 2 s |
| Read the books | About 33 s (85) | 2 s | Not sampled | | | | | | |
| Market close | 60 s | 60 s | All at once | 2.2 to 3.6 | 0.7 to 1.2 | 0.1 to 0.3 | 0.2 to 2.0 | 2.5 to 3.2, for the next message | See the next row |
| **One write: the excess** | **23 ms; the slowest 1%, 98** (31; 107) | **8 ms** | | | | | | | Threads waited to run for 5 to 30% of the time. The log's volume synced in 1 to 6 ms, where the first took 1 |
| One event: the delay | The slowest 1%, 84 ms (2,089) | 20 ms | | | | | | | No feed fell behind |
| The archive has a commit | 69 s at the end, and growing | 10 s, its `delay` | One node did all | 0.2 there | | | | For round trips to a bucket 20 ms away | It stores and reads back in turn |

The busiest follower took 40 µs a transaction, against 57. **A write is still three times its limit at the median, with a third of the cores idle.** What stands in the way is the wait for the host at each wake-up, and the tunnel.

### The drill

With all banks in the east, about 6,000 writes were unanswered at a time, against 20,000 to 130,000. The lead stayed where it was through the import and the peak.

| Step | Result |
| --- | --- |
| A follower restarts | Healthy 19 s after its start, and at most 21,000 writes were unanswered |
| An empty replica joins | It copied 13.6 GB in 107 s. Then it applied 70,000 to 120,000 a second on full cores, and was still behind 110 s later |
| The rest, and `compare` | **Not run.** After 33 million writes the disks were full |

So the drill has not passed at this size. On 24 GB it needs shorter messages, or a replica that catches up sooner.

### Beside release 0.4.0, on a million accounts

The runs took turns in this order, and none had a violation. Market close ran for 24 s.

| Run | This build | Release 0.4.0 |
| --- | --- | --- |
| Market close: excess p50; p99, ms | 19; 132, then 23; 87, then 14; 71 | 17; 84, then 25; 114, then 29; 124 |
| The leader, µs a transaction | 26, 25, 26 | 28, 30, 37 |
| The busiest follower, with the audit | 33, 37, 39 | 39, 37, 37 |
| The leader frozen for 14 s at 90,000 a second: gap; `recovery_s`; longest wait | 0.45 s; 3.7; 0.9 s | 0.48 s; 10.4; 2.8 s |
| Offered 190,000 a second for 10 s: committed | **138,000** | 169,000 |

The medians are 0.76 times 0.4.0's, for both p50 and p99. But the ranges overlap, and the worst p99 is longer. **The aim of 0.6 times is missed.**

**In the one overloaded pair this build committed less.** It began with its leader on a machine that lacked 3.2 cores, and handed over halfway, while 0.4.0's leader lacked 0.9. That may be all of it.
But writes then waited 1 to 2 s for their runs on followers with two cores idle, whose collectors took 0.4 of a core. [They waited for the leader.](overload.md)
