# What every replica spends on a transaction

**Decided:** the window chains by hash, the drain sorts by the bits that differ, and glibc is left alone on large nodes. The engine keeps its shape.
**Still holds:** yes.
**Superseded by:** nothing.

## The problem

At 90,000 a second a node took 32 to 34 µs for a transaction, no less than release 0.1.0, and 8-core
machines had little to spare. The store is about a third of that on a follower, and half on the leader.

## Method

`ExecutorBench` runs every stage of the store in turn, each on its own thread, and reads each thread's processor
time. For the engine alone, 2.5 million of its transactions were recorded and replayed. The machine was
shared and has no hardware counters, so old and new always ran side by side. Like runs differ by up to
a tenth, and a gain under 0.1 µs could be seen only as a share of a profile.

## The roofline

A transaction of the reference mix has 6.8 writes in 500 bytes, and leaves 4.4 distinct keys in a drain.
At 90,000 a second one thread has 11 µs for it, and the machine 89.

| Stage, before these changes | µs | What it is | Floor, estimated |
| --- | --- | --- | --- |
| Sequencing, on the leader | 3.2 to 5.5 | About 35 cache lines of objects that another core built, and 14 of the window; then 1 µs of encoding | 1.3, with a flat run of 6 lines |
| Applying, on a follower | 1.2 | Half decoding, half the window | 0.6 |
| Drain | 3.5 | Decoding 0.65, copying 0.45, sorting 0.6, coalescing 0.5, hot cache 0.4, layer 0.25, undo 0.2, filters 0.2 | 1.5 |
| Flush | 3.4 | RocksDB's writer 0.8, LZ4 0.5, merging rows 0.5, undo 0.8, reading each file back for its checksum 0.5 | 1.5 |
| Compaction | 0.6 on 500,000 accounts; 2.4 on 16 million with 425 MiB | About 0.3 for each key that it reads | |
| Collector | 0.6 | 20 KB of garbage from all stages, which dies young | |

The disk is far from a limit: the engine writes 400 bytes and reads as many back, 36 MB a second each way.
The floors are reasoned and were not reached. No part is over a tenth of the whole.

I had guessed that the drain waits for memory. It does not: with pieces of 1,000 transactions, which fit the processor's
cache, its sort cost no less. It is instructions and mispredicted branches, spread evenly. The sequencer does wait for memory.

## What was kept

| Change | Commit | By itself |
| --- | --- | --- |
| Keys with one hash share a chain, so a write reads no older version | `8fbae0fc` | Applying 1.17 to 1.06 µs |
| A request's key is hashed without garbage | The same | Applying 1.06 to 1.01, and drain 3.34 to 3.18 |
| The leader links appended rows in groups; revocations are read only after a write to them | The same | Not timed apart. The first was a tenth of the core thread's samples, and the second 1% of a follower's |
| The sort packs only the bits in which keys differ | `c064dfce` | Drain 3.48 to 3.04 |
| One hash for each drained key, and the filters' misses overlap | `c6d876c3` | About 0.1, by the profile |
| Blocks of 1 KiB for a layer's small rows | `f8b24634` | A scan of 8 rows through 40 layers, 91 to 28 µs |
| Short rows leave RocksDB through one array | The same | A long scan, 384 to 312 ns a row |
| Short tables and names are compared as one word | `7d639296` | Sequencing 6% less |

The first form of that sort gained nothing. It looped over a key's four words inside the loop over keys, and
the compiler's set-up for so short a loop cost what the fewer rounds saved. One pass for each word paid.

`bench bulk` on seven machines gave 231,000 a second against 0.1.0's 170,000, and on other machines, at
`c6d876c3`, 245,000 against 227,000. Those are single runs, which include others' work on the write path.
The leader's core thread was 79 and 92% busy, and the drain up to 82%.

## What was not

| Idea | Result |
| --- | --- |
| Prefetch from every generation that a run is behind, in shorter loops (`7d639296`) | Look-ups fell from 24 to 9% of the core thread, and the prefetch rose from 19 to 35%. Side by side it gave 5.14 µs against 5.12. One core fetches only so many lines a second, so there must be fewer |
| Numbers read and written eight bytes at once, without a loop | Drain 3.81 against 3.59 |
| One load for a column of the merge's codes | No difference |
| Level 0 of small keys gathers up to 24 files in a large store | On 16 million accounts compaction fell from 2.41 to 1.44 µs. But runs rose from 27.8 to 29.5, scans lost a fifth, and old gets a third |
| G1; generational Shenandoah, both on huge pages | All stages together, medians of six on a quiet machine: ZGC 27.6 µs, G1 27.6 with pauses of 8 ms and up to 43, Shenandoah 32.7 |
| No uncommon traps in compiled code, which makes a failover cheaper | All stages 31.6 µs against 27.7, and sequencing a fifth more |
| Keeping objects young for 14 cycles, in a small heap | The collector took 2.7 µs against 1.9 |
| Checksums of our own, to save reading files back | Not built. The binding reports no blob file that a compaction writes, and RocksDB's CRC-32C, which is in software here, cannot be skipped for one file |
| Validating a shipped run in place | Not built. It is the one large gain left on the leader, and would be a second copy of validation. [Built later](flat-form.md), as the only copy |

## The allocator

Two replays each, side by side. Stages are applying, drain, flush, compaction and collector.

| | Stages, µs | The process's user time, s |
| --- | --- | --- |
| Huge pages, and freed memory kept | 9.3, 9.2 | 25.4, 26.2 |
| **Huge pages alone** (`9f715bec`) | 9.1, 8.7 | 25.0, 25.2 |
| Freed memory kept alone | 8.9, 8.8 | 28.8, 28.4 |
| Neither | 9.0, 9.2 | 28.9, 28.7 |

Keeping freed memory shows no gain and [took memory](engine-shortcuts.md#the-allocator), so it is gone. Huge pages stay for what they
save outside the measured stages, which is probably the first touch of the caches.

## Large stores

`bench size --accounts 16000000 --memory-mb 425 --rate 60000` is half as crowded as 300 million keys in 4 GiB.
This was before the two changes to scans.

| | 0.1.0 | Now |
| --- | --- | --- |
| Drain, flush and compaction, µs | 9.1 | 8.0 |
| Running a transfer, µs | 27 | 28 |
| Scan, and scan of the first version, million keys a second | 1.84; 1.18 | 1.66; 1.28 |
| Get at the first version, µs | 270 | 267 |

A balance that misses the hot cache costs about 10 µs: 4.5 to read, unpack and cache its block, 2 in the index and
1.6 in filters. Nothing cheap was found there, and 300 million keys were not run on a cluster.
