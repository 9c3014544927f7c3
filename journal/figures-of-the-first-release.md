# The figures of release 0.1.0

**Decided:** these runs were what release 0.1.0 published, at an MTU of 60,000 and with ascending request IDs only.
**Still holds:** as a record. Several of these scenarios have not been run since.
**Superseded by:** [performance](../docs/performance.md).


Every run here checked its answers and found none wrong. [Benchmarks](../docs/internals/benchmarks.md) defines the
scenarios and *excess*: the wait beyond the network's floor. The [journal](README.md) has
the bottlenecks behind these figures.

## Separate machines

Seven virtual machines (8 AMD EPYC cores, 32 GiB, about 24 GB of disk) and one driver in each region,
with round trips of 20, 48 and 64 ms, 1 ms of jitter, 0.01% loss and an MTU of 60,000. The kernel has
its defaults, BBR among them. Tidemark has its defaults, but for `--memory 8GiB` and a `log_disk` that
fits the disk. Leadership was placed on one east machine.

The machines' traffic passes through a single-threaded tunnel on their own cores. Under load it makes
a round trip inside a region take about 4 ms, and a write has two that the floor does not allow for.

Runs have `--cluster FILE --drivers east,central,west --no-digest`, so they check every balance but do
not compare whole replicas. Of the banks' 2,016 connections, 288 carry writes.

### Market close

`bench market-close --warm-up 30` at 8f21404: 120 s at 90,000/s, with an audit running. The target is an
excess p99 of 100 ms, and the goal 15 ms.

| Seed | Accounts | Committed/s | Excess p50, ms | p99 | p99.9 | Worst bank's p99 | Driver late, p99 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 804 | 8 million | 89,902 | 19 | **48** | 80 | 60 | 0.5 |
| 801 | 1 million | 89,936 | 15 | 37 | 68 | 50 | 0.4 |
| 805, with `--skew 0.95 --hot 10 --clump 6` and digests | 500,000 | 90,059 | 15 | 36 | 75 | 59 | 0.5 |

No run had an election. The goal is out of reach on these machines, where the median is already 15 ms and
[half of it is the tunnel](slowest-percent.md). The leader spends 30 to 39 µs on a transaction and
a follower 29 to 37. A transaction is 585 bytes before packing, and 885 to 970 leave the leader for it.

### Capacity, beside PostgreSQL

![Excess p99 against rate](img/wait-against-rate.png)

Steps of 120 s on the same machines, with a million accounts: `bench capacity` at 8f21404, and
`bench postgres`. The plot's two lowest points for Tidemark are the 30-minute run and seed 801.

| Rate | Tidemark, excess p99 in ms | PostgreSQL 18.6, asynchronous |
| --- | --- | --- |
| 20,000 | | 31 |
| 30,000 | | 413, with a checkpoint |
| 40,000 | | 1,065 |
| 50,000 | | Not held: 44,000/s |
| 125,000 | 99 and 85, in two runs | |
| 145,000 | Not held: 129,000/s | |

The target of 125,000/s is met with little to spare, and the goal of 250,000 is missed. There the leader's tunnel is
about 75% busy and its core thread 60%, and compactions take most of its idle cores.

PostgreSQL does less: plain transfers from beside the primary, without TLS or positions. With `--mode sync`
it held 3,500/s at 84 ms through a checkpoint. [The journal](long-runs.md) has every step.

### Losing the leader

![Waits through a failover](img/failover.png)

`bench steady --rate 90000`, with the leader frozen. It returns at 35 s in the plot.

| Seed | Commit | Accounts | Gap in commits, ms (target 2,000, goal 800) | Backlog gone after, s (target 10, goal 3) |
| --- | --- | --- | --- | --- |
| 514 | 7ee9548 | 300,000 | 635 | 6.8 |
| 802 | 8f21404 | 1 million | About 650, read from the plot | 7.3 |

The new leader commits no more than the load for its first two or three seconds, probably while it
compiles. Worse faults cost more: a leader killed while a follower was catching up brought waits of 17 s,
and a power cut on all seven, a gap of 9.7 s and waits of 34 s ([the check](independent-check.md)).

### Thirty minutes, with audits

`bench audit --seconds 1200 --accounts 1000000 --message-bytes 20 --long-messages 0 --seed 7301` at
79690e0: 40,000/s for 10 quiet minutes and then 20 of audits. The short
messages let 73 million payments fit the disks. One run, with no election and no backlog.

| | Quiet | With audits | Target; goal |
| --- | --- | --- | --- |
| Excess p99, ms | 15.4 | 16.5 | 50; 10 |
| Its worst two minutes | 16.2 | 17.7 | |
| Wait p99, against the quiet part | | 0.98× | 1.5×; 1.1× |
| Resident memory at the end, MB | 8,794 | 9,488 (1.08×) | 1.1× |
| Keys a second in a scan | | 367,000 | Goal 1 million |

All 922 scans were exact, and the abandoned pin expired. Memory was still rising at the end, at the
same pace as before the audits and within heap plus budget. Pins held all history, so its expiry was not shown.

### Hot keys and overload

At 8f21404, with 300,000 accounts and a 4 GiB budget, in stages of 8 to 30 s. The targets are judged by
the other banks' whole wait; by their excess alone, the polls and the flood miss them.

| Beside the reference traffic | Others' wait p99, against without | Their excess p99, ms, without and with | Target |
| --- | --- | --- | --- |
| 5% or 50% of 40,000/s on one key, or client transactions that retry at once | 0.99 to 1.00× | 14.5; 13.6 to 15.4 | 1.2× |
| A storm of status polls, at 90,000/s | 1.08× | 23; 37 | |
| Nettings of 10,000 legs, at 90,000/s. Each took at most 170 ms | 1.02× | 23; 26 | |
| One bank floods up to 280,000/s (three runs) | 1.26 to 1.35× | 13 to 17; 98 to 100 | 2× |

Half of all writes on one key cost no capacity. Under the flood, 147,000 to 173,000 a second committed,
memory grew by under 1%, and waits were normal 2 s after it. The worst excess was that of banks which shared
the flooder's driver; the rest had 28 to 64 ms.

### Other traffic

One run each.

| `bench` | Commit | Result | Target; goal |
| --- | --- | --- | --- |
| `lossy --accounts 200000 --seconds 50`, with real 1% loss | 7ee9548 | 39,971/s, excess p99 34 ms, no election | 40,000/s; 40 ms |

These ran on **five** machines, three in east and two in central, so the majority was inside one region.

| `bench` | Commit | Result | Goal |
| --- | --- | --- | --- |
| `bulk --accounts 500000` | e5b0c66 | 431,000/s; 360,000/s at 990b931, with the leader's core thread 80% busy | 550,000/s |
| `kv --accounts 500000` | e5b0c66 | Holds 25,000/s at 73 ms. Offered 40,000, it commits 20,200: the drain reads each old value, and 400 MB/s passes the leader's tunnel | 40,000/s |
| `steady --rate 20000`, with 3, 5 and 15 voters | 8f21404 | Excess p99 of 11, 12 and 18 ms. The leader sends 595, 595 and 894 bytes a transaction | |

### Cold data

`bench cold` on those five machines, with 19.5 million accounts (24.2 GiB of details) at 79690e0. The first
row has 10 million, at 8f21404. A control group limits each node's memory, page cache included. One run each.

| Limit | Data; compressed files, to memory | Rate | Committed/s | Excess p99, ms |
| --- | --- | --- | --- | --- |
| 2 GiB | 6.2; 4.6 | 40,000 for 120 s | 39,960 | 18 |
| 2 GiB | 12; 8.6 | 40,000 for 60 s | 40,010 | 20 |
| 2 GiB | 12; 10 | 60,000 for 60 s | 59,943 | **7,897** |
| 2 GiB | 12; 9 | 90,000 for 45 s | **62,502** | **52,232** |

The target, 40,000/s at 6 times, is met. The goal of 90,000/s at 12 times is missed: compactions and
the collector, on a heap of 686 MiB, leave the followers no cores.

## One machine

All nodes, the link emulator and the driver share one virtual machine (32 AMD EPYC cores, 126 GiB, one
virtual disk, loopback MTU 65,536, BBR).

`bench steady --rate 40000 --seconds 60 --accounts 500000 --warm-up 15`, seven nodes, three runs of each
commit in turn on a machine that ran nothing else. Every run held the rate, and all replicas agreed.

| | `baseline` (9ae95fb) | 204fe05 |
| --- | --- | --- |
| Excess p50, ms | 8.4, 8.9, 5.6 | 8.9, 8.7, 9.0 |
| Excess p99, ms | 411, 486, 12.9 | 14.3, 14.0, 14.7 |
| Excess p99.9, ms | 512, 599, 34 | 23, 22, 20 |
| Longest gap in commits, ms | 227, 250, 28 | 5, 3, 3 |
| Driver's lateness p99, ms | 23, 1.7, 1.2 | 0.9, 0.8, 0.9 |
| Leader's CPU, µs a transaction | 113, 112, 117 | 54, 53, 54 |
| Leader sends, bytes a transaction | 3,512, 3,520, 3,518 | 895, 896, 898 |

The baseline's best run has the lower waits, since its writes do not pass through followers.

### Drills

`drill NAME --rate 40000 --seconds 30 --accounts 100000` at 8f21404, seven nodes, one run each, beside
a few cores of other load. None found a violation.

| Drill | Result | Target; goal |
| --- | --- | --- |
| `failover` | Gaps of 604, 454 and 505 ms with the leader frozen, cut off and killed; the backlog gone after 1.7, 1.7 and 0.8 s | |
| `rollback` | 72,044 versions undone in 3.8 ms with the old leader alive, and 64,282 in 3.2 ms with it dead. A client had a right answer 225 ms and 3.9 s after healing. Two runs at eab4ab1 took 26 ms with it dead. The clock stops once the event loops are told; their replies to the waiting clients can take 200 ms more | 250 ms; 10 ms |
| `region-loss` | 39,790/s without east, after a gap of 869 ms. East caught up under load in 17 s, and waits were normal 25 s after the loss | 40,000/s; 90,000/s |
| `no-majority` | Healthy 0.6 s after healing, and 10 s after a majority was restarted | |
| `old-disk` | Healthy 5, 10, 1 and 9 s after the return of an empty, restored, torn and bit-flipped disk | |
| `chaos` | Eight faults; the longest gap was 2.6 s | |
| `operations` | Gaps of 186, 154 and 638 ms for handing over, restarting all in turn and replacing a machine. On a busy machine, 2 s | |

## Interfaces

`bench wide --voters 3 --seconds 120 --seed 7107` at 79690e0: 16 callers in a closed loop, 1.6 s for each
figure. **One run on a shared 32-core machine.** Other runs there gave from a third to nearly twice these
figures, so read them for proportions. They are rows a second, with one lone caller's median in
milliseconds in brackets.

| Operation | gRPC, 100 B | HTTPS, 100 B | Embedded, 100 B | gRPC, 16 KB | HTTPS, 16 KB | Embedded, 16 KB |
| --- | --- | --- | --- | --- | --- | --- |
| Load | 98,600 | 81,800 | 110,000 | 3,460 | 2,950 | 10,100 |
| Put | 553 (27) | 542 (26) | 279,000 | 583 (25) | 591 (25) | 10,300 |
| Client transaction | 517 (29) | 513 (27) | 308,000 | 564 (26) | 581 (26) | 13,600 |
| Committed get | 20,000 (0.3) | 11,400 (0.4) | 1,660,000 | 15,900 (0.4) | 9,260 (0.5) | 718,000 |
| Linearizable get | 663 (24) | 687 (24) | 1,760,000 | 664 (24) | 690 (23) | 754,000 |
| Get at a version | 14,600 (0.4) | 14,000 (0.5) | 1,050,000 | 13,200 (0.5) | 8,900 (0.6) | 648,000 |
| Multi-get of 50 | 520,000 | 413,000 | 2,530,000 | 76,900 | 14,300 | 711,000 |
| Long scan | 2,370,000 | 791,000 | 15,000,000 | 40,200 | 14,700 | 632,000 |
| Feed | 1,510,000 | 387,000 | | 29,900 | 9,230 | |

Each write and linearizable read waits for a 20 ms round trip between regions, so their rates measure
the 16 callers and not the cluster. The embedded store has no replicas. The widest gap between the two
network interfaces is in reading many large values, where HTTPS is three to five times slower: use gRPC.
The [journal](going-wide.md) has what was tried.

| A follower is started | It serves after | In two other runs |
| --- | --- | --- |
| After a crash | 5.4 s | 4.9 and 5.5 s |
| After missing 200,000 small writes | 6.3 s | 5.4 and 6.3 s |
| After missing 256 MiB of large ones | 7.4 s | 12.7 and 15.3 s |
| With an empty disk | 6.6 s | 7.3 and 10.9 s |

Five to seven seconds of each pass before the process answers at all. The embedded store reopens in about 40 ms.

## Size

**Run: 300 million small keys, in one store without replication.** `bench size --accounts N --memory-mb
2048 --executors 16 --seconds 25` at c8c69c1. Single runs after a restart, on a *busy* machine (load
average 40 to 100). Every total was exact.

| Balances | Disk, MB | Off heap, MB | Engine restart, ms | Rollback of 60,000, ms | Transfers a second |
| --- | --- | --- | --- | --- | --- |
| 3 million | 28 | 2,120 | 45 | 0.9 | 205,000 |
| 30 million | 281 | 2,944 | 48 | 1.1 | 144,000 |
| 300 million | 2,806 | 3,828 | 36 | 1.1 | 120,000 |

Restart and rollback do not move with size. The balances were all equal, so they compress better than
real ones, and their files fitted the page cache.

**Projected, not run: 300 million accounts and 400 GB,** for each replica, by the rules in
[storage](../docs/internals/storage.md#sizing).

| For | Allow | From |
| --- | --- | --- |
| Accounts | 530 GB of disk | 400 GB before compression, plus a third for compaction |
| No payment reading the disk | 45 GB of `budget.memory`, or 4.5 GB if a tenth of the accounts are in use | 150 bytes an account |
| History, 15 minutes at 90,000/s | 9 GB of disk | About 105 bytes a transaction in `bench steady` |
| Payments and request IDs | 90 GB of disk for each hour at 90,000/s, until they are [retired](../docs/internals/storage.md#periods) | 280 bytes a transaction. Undated request IDs stay, at about 52 bytes each |
| The log | 32 GiB of disk | `log_disk` |
