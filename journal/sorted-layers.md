# Sorted layers instead of memtables

**Decided:** drained rows stay sorted in memory, and a flush merges them straight into table files.
**Still holds:** for the state.
**Superseded by:** [the record](periods.md), for payments and request IDs, and [one sort for each flush](one-sort.md), for when rows are sorted.

**Problem.** At 90,000 a second on 8-core machines, every replica spent about 16 µs a transaction
after its commit, and the drain's falling behind was what ended a run.

## Measurement

Six million transactions of the reference mix on 2 million accounts were recorded as batches, and
replayed into one engine with 2 GiB. Longer runs repeat them with later request IDs and payment times.
The accounts have no details. CPU is read for each thread, in µs a transaction. The machine was shared,
and like runs differ by a fifth, so old and new always ran at the same time. The replay was a
throwaway; `bench size` measures the same threads.

A transaction makes 6.8 writes, which leave 4.4 distinct keys in a piece of 25,000. Half are small
counters and holds. RocksDB's skip list took 3 µs for them, mostly in cache misses, and the flush then
walked the same scattered memory. Yet the drain had already sorted every piece.

## Options

| Option | Verdict |
| --- | --- |
| A vector memtable | Not built. It sorts everything again at the flush, and for every read before it |
| Packing write-once rows into pages | Not built. A payment's key starts with one of 32,400 pairs of banks, so pages are small, and a get would lose its Bloom filter |
| Keep the sorted pieces, and write them to the memtable in order | Not built. 256 MiB cannot be one write batch, and RocksDB may flush between two when it recovers from an error |
| **Keep the sorted pieces, and merge them into files that RocksDB ingests** | 14c4941 |

The Java binding ingests one column family at a time, so a flush needed a commit of its own. Large
values and undo blocks are few, and go through RocksDB's memtable as before. That write names the
staged files, and a start ingests them again. `FlushTest` stops a flush at each step.

## Result

Twelve million transactions at 125,000 a second:

| | Drain | Its writer and readers | Flush | Compaction | All, with the collector | Written, B |
| --- | --- | --- | --- | --- | --- | --- |
| b026774 | 4.0 | 3.8 | 1.7 | 3.1 | 12.7 | 734 |
| 6d5a4ca | 2.6 | 0.1 | 2.2 | 1.3 | **6.3** | 454 |

Asked for 250,000 a second at a load average of 30 to 60, the old engine managed 148,000 at 16.3 µs, and
14c4941 held the rate at 8.8. Compaction grows with the data: over 24 million transactions 14c4941 spent
3.0 µs on it. Nothing longer was replayed.

Besides the layers:

- The drain hands on 256 keys at a time, so the undo writer, the layer and the hot cache meet them in
  the processor's cache. The hot cache copies only the used part of a bucket.
- Young undo runs never reach the disk. Undo files were also being rewritten once each, only to zero
  their sequence numbers.
- Request IDs merge in tiers: 10.4 s of compaction became 3.3 in twelve million transactions. The fear in
  [engine layout](engine-layout.md) was days of dead IDs, so a full merge comes when they have doubled.
- Every eighth flush rewrote all keys of large values, and with them the oldest quarter of the values,
  dead or not. Now values move only once a quarter are dead. In `bench steady` on seven nodes, the disk
  freed 4 GB in 75 s before and 0.1 to 0.2 GB after (023abab).

## What it costs

`bench size --accounts 8000000 --memory-mb 4096`, which sends plain transfers, in two pairs of runs at a load
average of 50 to 80: `--seconds 40 --rate 100000 --executors 3 --seed 7311`, then `--seconds 30 --rate 60000
--executors 2 --seed 7312` under a profiler. The undo tiers of 50da8e0 also lie between the commits.

| | b026774 | 6d5a4ca, then e3232cf |
| --- | --- | --- |
| Drain, flush and compaction, µs | 14.3, 15.0 | 8.6, 5.9 |
| Executors, µs | 26, 27 | 23, 23 |
| Scan, million keys a second | 1.71, 1.80 | 1.66, **1.28** |
| Scan of the first version | 1.37, 1.43 | **1.15, 1.17** |
| Get at the first version, µs | 65, 57 | **168, 130** |
| Off the heap, MB | 3,054, 2,731 | 3,199, 2,791 |
| Restart, with no log to replay, ms | 213, 351 | 31, 38 |

A get of the past reads more undo blocks, which is probably the tiers. The restart is quicker because
the hot cache is now touched in the background.

A read that misses the hot cache probes a filter in each layer, and a scan seeks in each. A view that is
held, as by a backup, keeps its buffers, which a RocksDB snapshot never did. A crash replays up to two
buffers of about 400,000 transactions, where a memtable held 270,000. A quiet node flushes every 10 s
instead of 30.

## What did not help

| Idea | Result |
| --- | --- |
| Leave long values in their batch instead of copying them beside their keys | Drain 3.1 against 2.9. The misses only moved |
| Pieces of 4, 8 and 16 MiB | Drain and flush together 5.5, 5.4 and 5.3 |
| No compression for request IDs, and faster LZ4 for payments | About 0.3 µs less, for 9% more disk. Dropped |

What is left is flat. LZ4 is the largest part, at 0.5 µs in the flush and as much in each compaction.
Lowering the compaction threads' priority was not measured apart.
