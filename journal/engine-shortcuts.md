# Which of the engine's shortcuts pay

**Decided:** the hot cache's filter and the allocator's settings stay; merges use offset-value codes; files carry whole checksums.
**Still holds:** except for the allocator.
**Superseded by:** [a replica's cost](replica-cost.md#the-allocator), for keeping freed memory.

A review doubted several shortcuts, because none had been measured by itself. All figures are processor time on a
loaded machine, so they are hints. `MetamorphicTest` checks that no shortcut changes an answer.

## The filter of absent small keys

A get of an absent key, in an engine of 128 MiB with recent writes in its layers and in level 0. 9.4 million keys
there are as crowded as 300 million in the default 4 GiB.

| Keys | With the filter and its survey | Without |
| --- | --- | --- |
| 1 million | 0.5 µs | 4.6 µs |
| 9.4 million | 2.3 µs | 5.4 µs |

Every new hold asks for an absent name. `ExecutorBench 1000000 2000000 0` used 89 and 100 s with the filter, and 96
and 112 s without, in turn; the machine's noise is as large. It stays. I had expected to delete it, and
to cache misses in its place, but a new name is asked for only once.

## The allocator

In the same runs, telling glibc to keep freed memory cut page faults from 757,000–775,000 to 582,000–589,000, for
about 130 MiB. The time saved was within the noise here. It stays for virtual machines, where a first touch is dear.
[Huge pages](executor-cost.md), [short turns](slowest-percent.md) and [four arenas](cold-data.md) had each been measured alone.

## Merging layers

Samples of 5 ms in `bench size --accounts 2000000 --rate 60000 --seconds 45`. The last column is a control, which no change touched.

| | Commit | Merging rows | Merging undo records | Checksums at ingestion |
| --- | --- | --- | --- | --- |
| A tournament for rows, a heap for undo records, whole keys compared | 72fe745 | 296 | 251 | 324 |
| One tournament that remembers shared prefixes | 90dbb8b | 319 | 256 | 325 |
| **One number for each key** | 9912727 | 194 | 192 | 327 |

The profile had blamed the comparisons, and removing most of them gained nothing. The cost was one
unpredictable branch for each match, which the codes turn into a minimum and a maximum.

## Whole-file checksums

RocksDB's own check passes over filter partitions. With one bit flipped there, a checkpoint was accepted, the old state
deleted, and the new one then refused. Files now get a CRC-32C as they are written, which also lets each node scrub cold files.

It costs a fifth of the flush thread, about 0.5 µs a transaction. The Java binding cannot hand a writer's checksum to
ingestion, so RocksDB reads each file back. The writer's own computation was waste, and is off. Keeping our own list
would mean reading back compactions' files too. The binding lists no checksums of blob files either, so those are
read from a description meant for people, and `CheckpointFilesTest` fails if its form changes.
