# Cold data: a node sizes itself from the memory that it is allowed

**Decided:** the heap and the engine follow the control group's limit, and a node with under 4 GiB uses G1.
**Still holds:** yes.
**Superseded by:** [a replica's cost](replica-cost.md#the-allocator), for keeping freed memory on large nodes.

**Problem.** `cold` had never run under a limit that counts the page cache. A node could not even
start under one: its heap was a fixed 3 GiB, and its engine took 4 GiB more. The test disks hold about
20 GB, so a ratio of 12 leaves a node 2 GiB for everything.

Now the heap is a third of what the control group allows, and `budget.memory` is a ceiling (af48533).
Under 2 GiB that gives a heap of 686 MiB and an engine of 425. The rest of this page is what broke then.
All figures are single runs.

## The allocator

The node held twice the engine's budget beside it. RocksDB's cached blocks are allocated by whichever
of 48 threads reads them, each of glibc's arenas grows to its own peak, and the engine had told glibc
never to give anything back.

| One node, 686 + 425 MiB | Peak resident, MiB | Cost |
| --- | --- | --- |
| *No limit, 15,000/s, 1.5 million accounts* | | |
| As it was | 1,833 | |
| Four arenas | 1,521 | 7% more CPU |
| Freed memory handed back (5078ab9) | 1,409 | 3% more CPU |
| *Under 2 GiB, 40,000/s, 10 to 19.5 million accounts* | | |
| Freed memory handed back | 1,878 | 488 MB lay free inside 68 arenas, and the page cache had 180 |
| And `malloc_trim` every second | 1,702 | Each trim took 170 to 210 ms, under the arenas' locks. Dropped |
| **And four arenas** (ff2d9c9) | 1,622 | 4% of the executors' time at the arenas' locks |

Both apply only below 8 GiB. The number of arenas cannot be set once the JVM has started its threads,
so the launcher sets it. My first guess, that the huge pages were the waste, was wrong: without them
the node held 2,020 MiB against 2,049.

## A miss in the hot cache

Balances take about 10 bytes each on disk, so the page cache holds most of them, and a miss costs CPU
more than it costs disk: 1,100 to 1,600 reads a second at 40,000 transactions.

- After a restart, the survey that lets the cache prove keys absent took 400 s for 19.5 million keys,
  on the drain's thread. Until then every absent key was searched for in every file. It now has its
  own thread, which rests 25 ms after each 50,000.
- Probing the partitioned filters of the newest files was 39% of a get. Those files now have their
  filter in one piece.

Together (cf43d1e) they took RocksDB's gets from 51 to about 31 µs a transaction. That did not make one
node enough at a ratio of 12: alone, it committed 37,500 a second before and 37,200 after. Followers
that run procedures share these reads, and that is what holds the rate in a cluster.

## The end of a compaction

One node at a ratio of 6 had cores to spare and an excess p99 of 284 ms. Its stall began in the second
in which a compaction of balances ended. Compactions write past the page cache, so from that moment
every miss went to the disk. Now each such file is read once before it is put to use (e3232cf).
The next run, with short messages and one such compaction, had 18 ms.

## Result

Five machines, three in east and two in central, with 19.5 million accounts: 24.2 GiB of details.
`bench cold --accounts 19500000 --no-digest --drivers east,central`. The central driver shared a
machine with a node. No run had an election or a wrong answer.

| Limit | Data; files, to memory | Seed, commit | Rate | Committed/s | Excess p50, ms | p99 | Peak resident, MiB |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 4 GiB | 6.05; 4.0 | 7111, e3232cf | 40,000 for 90 s | 39,999 | 11 | 22 | 3,246 |
| 2 GiB | 12.1; 8.6 | 7112, 79690e0 | 40,000 for 60 s | 40,010 | 11 | 20 | 1,597 |
| 2 GiB | 12.1; 10.1 | 7114, 79690e0 | 60,000 for 60 s | 59,943 | 13 | **7,897** | 1,849 |
| 2 GiB | 12.1; 9.2 | 7113, 79690e0 | 90,000 for 45 s | **62,502** | 1,705 | **52,232** | 1,807 |

Those runs checked the books but did not compare the replicas. One at 8f21404 did (seed 7115): 10 million
accounts under 2 GiB, a ratio of 6.2, held 40,000 a second for 120 s at 18 ms, and all five digests agreed.

90,000 a second held for about 15 s, until compactions of balances, payments and request IDs ran at once.
The followers then had no cores left, and the collector took one of them and still stalled allocations
thousands of times. At 60,000 the backlog was on central's banks. A ratio of 12 with a
larger heap would need larger disks than these, and was not tried.

## Rewrites of cold data

Release 0.1.0 was seen to fall behind for good under `--rewrites 12 --skew 0.9` on nodes of 2 GiB, with waits of over 13 s.
With the rebuilt write path (about `4ac3a12e`), seven such nodes with 6 million accounts held 40,000 a second for 40 s. The excess
p99 was 173 ms and the longest wait 438. That is a ratio of only 3.7, since loading more took too long.

**The cause in 0.1.0 was never established.** A control run on 4 million accounts kept up for its first 20 s, and was
then cut off by its own time limit. One suspect is that every replica must read each value that is replaced, which
took a third of a core here; `PriorsTest` keeps those reads side by side. The other is the collector.

## The collector in a small heap

At 60,000 a second in a heap of 686 MiB, ZGC ran without rest on the leader and the busiest followers. One follower
that had fallen behind filled its window to the limit of 229 MiB. It then held 590 MB, and stalled allocations began nearly 300
collections. A small heap's window now takes a fifth, which was not measured by itself.

Seven nodes of 2 GiB, 2 million accounts, 60,000 a second for 25 s, with that window. Its generations were half the size that was kept.

| | Excess p50, ms | p99 | The collector on the busiest follower | Leader, µs |
| --- | --- | --- | --- | --- |
| ZGC | 40 | 205 | 93% of a core | 44 |
| **G1** | 27 | 86 | 16% | 39 |

These are single runs, and in the first one follower had lost half of its processor time to other tenants, so the waits
overstate the gain. On lightly loaded followers both collectors took about 12%. G1 paused for 5 to 11 ms on average and
176 at most, with one full collection of 103 ms on one node, against a lease of 400. It probably cannot use the start's class cache, which is made
with ZGC. In a heap of 3 GiB it [gains nothing](replica-cost.md#what-was-not), so larger nodes keep ZGC.
The data was only 1.2 times memory: 60,000 a second at a ratio of 12 has not been shown.

## Details moved from the manual

These held while 0.5.0 was begun, when the manual was shortened to what a user acts on.

From [storage.md](../docs/internals/storage.md), "Memory":

A node sizes itself from the machine's memory, or the limit of its control group, which also counts the
page cache. The heap takes a third, up to 3 GiB. A leader keeps up to four million counters in a tenth of it, if they are `SMALL` and their key and table name have at most 45 bytes. The engine takes up to half of what is left after the heap and 0.5 GiB
for the JVM, which is 14 GiB of 32, or `budget.memory` if that is set and is less. The node logs both at its start.

Members whose URLs name the same host each count on an equal part of its memory, but on no less than 1 GiB for the
engine. Set `budget.memory` if anything else shares the machine. A stream of transactions of the largest size needs a heap of 512 MiB.

| The engine's share | Use |
| --- | --- |
| A third of the first 4 GiB, and two thirds of the rest | The hot cache of `SMALL` rows. It is filled in the background after a start, in about five minutes for 100 million accounts, and grows with the rows. A ledger counter takes about 36 bytes |
| A quarter up to 256 MiB, or a sixteenth up to 512 MiB if that is more | A write buffer, and as much for the one being flushed. A backup or a digest holds two more |
| A sixth | The caches of `LARGE` values that were lately read or written |
| A quarter of the rest | The filter of undated request IDs |
| A tenth of the same | The filter of remembered keys |
| A twentieth of the same | The filter of keys in `APPEND` tables. It is not used if those take over 8 GiB at the start |
| The rest | The cache of blocks, indexes and filters |

No limit depends on the number of keys. Allow 3 GiB beyond the heap and the budget, for what the allocator
keeps; a node with under 8 GiB hands that back. With under 4 GiB it uses the G1 collector, which
pauses for about 10 ms and rarely for 200. Further memory serves as page cache. Under a limit of
fewer than 262,144 open files, the engine uses a quarter of it at most.
Each flush may add a file of large values, so open files rise for hours under a light load. If the disk has room, the engine joins those files once there are more than 1,000, plus one for each 2 MiB in them.
