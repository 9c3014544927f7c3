# Larger write buffers, and a larger first level in a rush

**Decided:** an engine with 8 GiB or more has write buffers of 512 MiB. In a rush, the first level of `SMALL` rows may hold twice a buffer. Those levels are three times apart.
**Still holds:** yes.
**Superseded by:** nothing.

## The problem

A counter is sorted, written to a table, written to the hot cache and compacted once for each buffer that has it. A transaction takes about 490 bytes of a buffer, so at 90,000 a second one of 256 MiB filled in under 6 s.

No short run shows the larger part of that. Twenty files gather before the first compaction, which takes over a minute. On the rig at 150,000 a second, a follower then went from 22.7 to 27.7 µs for a transaction.

## The method

The program `Aged`, in the commit "Try counters in place from the drain to the flush", made batches of the reference mix without record rows, and gave them to one engine on a simulated clock of 200,000 a second. To reach a steady state in minutes, **accounts and buffers were scaled down together.**
Rows are those that compactions read, by RocksDB's log, for each transaction. Times are µs on busy cores of a 32-core virtual machine (AMD EPYC). Each row is one run, and the rows of a table ran in pairs side by side.

## Two million accounts, at a quarter of the size

These are 500,000 accounts and 14 million transactions.

| Buffer, at full size | Drain | Flush and its helper | Compaction | Rows of counters | Of undated IDs | Of remembered keys |
| --- | --- | --- | --- | --- | --- | --- |
| 256 MiB | 1.39 | 2.02 | 1.72 | 1.41 | 0.90 | 0.22 |
| **512 MiB** | 1.41 | **1.73** | **1.09** | 1.00 | 0.63 | 0.15 |

They had four and two compactions of counters, so the last columns are rough. On the rig, the follower's flush went from 2.37, 2.04 and 2.12 to 2.02, 2.06 and 1.58.

## The design size, at a thirty-second

These are 3,125,000 accounts with two counters each, and 10 million transactions, of which the last three quarters were counted. The rush was held on. All request IDs were dated.

| Buffer | First level | Levels apart | Rows of counters | Compaction |
| --- | --- | --- | --- | --- |
| 256 MiB, as before | 256 MiB | 4 | 10.3 | 6.2 |
| 512 MiB | 512 MiB | 4 | 7.6 | 4.2 |
| 512 MiB | 1 GiB | 4 | 6.5 | 4.1 |
| **512 MiB** | **1 GiB** | **3** | **5.7** | **3.6** |
| 512 MiB | 2 GiB | 4 | 6.9 | 4.4 |
| 512 MiB | 4 GiB | 4 | 11.0 | 5.9 |

**So at the design size, compaction costs more than all else that is done for a counter.** RocksDB also compacts the flushes' files once they hold as much as the first level may. So only about 14 gathered, where 20 were meant to.
Where the levels' sizes fall against the data is luck, and may explain the step from 4 to 3. No run had the real size.

The larger first level is only for a rush. At a low rate, eight small files would rewrite a gigabyte every 80 s.

## `LARGE` rows stay as they were

The same was tried for 3.3 million rewrites of whole values, with 22,000 in each flush. These are µs of compaction for one rewrite, of which the reference mix has 0.02 in a transaction.

| First level; levels apart | A million values of 200 B | Two million of 600 B, stored apart |
| --- | --- | --- |
| **8 MiB; 10, as before** | 8.7 | 2.4 |
| 8 MiB; 4 | 5.9 | 2.6 |
| 24 MiB; 4 | 3.8 | 4.7 |
| 64 MiB; 4 | 2.7 | 4.2 |

No setting suits both, and the mix would gain 0.1 µs at most. A first level that follows the size of the flushes' files would suit both, and would matter to a store of short values.

## The price

- A buffer still ends after 10 s, so nothing changes below about 50,000 a second. At the peak, a start after a crash replays up to 20 s of the log, where it replayed 12. A lone node that was killed with 770,000 transfers unflushed was ready after 8.2 s, against 6.8 s with none, in one run on busy cores. A flush ends within half a buffer, so the worst is about twice that many.
- The budget stays. On a 32 GiB machine, the cache of blocks and the filters give up 512 MiB of their 3.4 GiB.

## Wrong guesses

- The first runs showed 0.4 to 3 µs more. The engine joins files of under 4 MiB, and I had not scaled that limit. The first table's runs had that fault, whose time is on another thread and is left out.
- I hoped for a cheap part in compaction's profile. It has none: a row takes 0.55 µs, all in RocksDB, and nothing that has a name takes over 6% of that.

## What is left

| Idea | Gain, by arithmetic | Price |
| --- | --- | --- |
| Join the flushes' files into one run, and merge eight such runs with all that is stored | About 3.7 rows in place of 5.7 at the design size: 1 µs | Up to eight more runs for a scan, and one merge of three minutes |
| Buffers of 1 GiB | 0.4 µs, and only above 110,000 a second | Another GiB |
| States of 16 bytes in the buffer, with the term kept apart | 0.2 µs | A table of terms for each buffer |
