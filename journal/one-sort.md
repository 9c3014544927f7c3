# One sort for each flush

**Decided:** the drain groups writes by hash and leaves them unsorted. Each row carries its own history, and the flush sorts once for both.
**Still holds:** yes. It gained far less than was hoped: 0.5 to 1 µs for each transaction in a replay, where 4 were wanted. Real nodes spend no less on this work than those of 0.2.0.
**Superseded by:** [one row for each key](one-row-for-each-key.md), which groups a whole buffer and keeps the one sort.

## The problem

Since [the record is not the cost](record-written-once.md), the rest had to shrink. The drain sorted each 200 ms of writes, and made two objects for each key and one for each
state. The flush merged some fifty [sorted layers](sorted-layers.md), and then as many undo runs. In a real node, Java code was 64% of the time of those threads.

## The roofline

The machine was a shared virtual one with 32 cores (AMD EPYC). A small C program gave these costs for 256 MiB.

| | Small pages | Huge pages |
| --- | --- | --- |
| A read that depends on the last one | 306 ns | 175 ns |
| One of many independent reads | 20 ns | 15 ns |
| A dependent read within 4 MiB, which a drain touches | 68 ns | 42 ns |
| Copying a byte | 0.07 ns | 0.07 ns |

A transaction leaves 4.4 rows in 650 bytes. With three independent reads for each and five copies, that is 0.45 µs. RocksDB then takes about 0.25 µs to write
a row and 0.45 to compact one, and about 1 ns for each byte's CRC-32C, which its Java build computes in software. So with RocksDB the floor is near 3.5 µs.

## Steps

Each row is one replay of 3.2 million recorded transactions, beside the engine of 0.2.0. From the first step on, the new engine also has a denser hot cache,
which by itself cost the drain 0.5 µs more.

| Step | Drain, against 0.2.0's | Flush, against 0.2.0's |
| --- | --- | --- |
| Hashed layers, no objects, one sort | 3.20; 2.89 | 3.26; 3.19 |
| Prefetches without branches, short copies as four words, and one piece of huge pages for each buffer | 3.64; 2.94 | 2.90; 3.16 |
| That memory is reused | 2.80; 2.85 | 2.46; 2.84 |

I had reckoned that the first step would save 2 µs, and it saved next to nothing. A merge reads its sources in order, while one large sort must fetch each row from a random place.
My first prefetch had an inner loop, whose mispredicted end kept the waits from overlapping. Fresh huge pages then cost 0.75 µs, all in the kernel's clearing of them.

## Result

Three replays of each, side by side, with drain, flush, compaction and collector together:

| Engine | µs for each transaction |
| --- | --- |
| That of 0.2.0 | 6.49, 8.09, 7.23 |
| With the denser hot cache | 6.80, 8.62, 8.36 |
| With this change too (`8d8cdfdb`) | **6.34, 7.63, 7.41** |

Compaction was 0.2 to 0.3 µs dearer in each of those runs. Rows now have a header and a slot, so I suspect that buffers fill sooner, but did not trace it.
The same commit gives dated request IDs files of 8 MiB, because each of their merges rewrote the whole file before it. Their second merge then read 612,000 rows in place of 1,172,000, but that was not timed by itself.

Two lone nodes ran `bench steady` side by side at 12,000 a second, once. That of 0.2.0 took 8.75 µs on these threads, and the new one 8.53.
An earlier pair on three nodes each, run in turn, gave 7.25 and 8.65. There the new nodes were under a profiler, and were still touching their buffers for the first time.

The lone nodes were then compared three more times at `065d193c`, which also has the denser hot cache and much smaller log entries. **They show no gain:** 0.2.0 took 7.44, 7.32 and 9.02 µs,
and the new node 7.45, 7.74 and 9.12. Its flush was cheaper in two of the runs, and its drain dearer in all. This change was never timed by itself on real nodes, nor at a high rate.

Reads through 40 unflushed layers of 10,000 counters each, in one run:

| | 0.2.0 | Now |
| --- | --- | --- |
| A table's first scan, which now sorts its layers | 0.6 ms | **13.6 ms** |
| A later scan of 8 rows | 110 µs | 94 µs |
| A long scan, of the present and of the past, for each row | 833 and 1,362 ns | 496 and 983 ns |
| A get of the past | 57 µs | 2.8 µs |

A busy node now keeps the memory of two buffers all the time, where it used to free one after each flush.

## What did not help

| Idea | Result |
| --- | --- |
| Drains of 1,500 transactions, which fit the processor's cache | 3.95 µs against 3.20 |
| Faster settings of LZ4 for history, the record and counters | 7.17 against 7.03, and a tenth more disk |
| No compression for history; nor for counters | 9.51; 9.19, against 9.41, and up to a fifth more disk. Checksums and reading back take what LZ4 gave up |

## What limits it now

The profile is flat. Decoding takes about 0.5 µs, the hot cache 0.65, grouping and rows 1.2, sorting and fetching 1.1, RocksDB's writer 0.75, LZ4 0.65, checksums and reading back 0.7, and compaction 1.3.
Only doing less can gain much. These were not built, and their gains are estimates:

| Idea | Gain | Price |
| --- | --- | --- |
| Change counters in place in the hot cache, and keep their history as a ring | 2 to 3 µs | The engine would hold what can still be undone |
| Write RocksDB's table files from Java | 0.8 µs | Our own copy of its format and of its filters' hash |
| Let 24 files of counters gather while the hot cache answers every read | 0.5 µs on millions of accounts | [Slower scans](replica-cost.md#what-was-not) |
