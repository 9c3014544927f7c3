# Compactions of short rows, made in Java

**Decided:** a node makes RocksDB's automatic compactions of `SMALL` rows, undated request IDs and remembered keys itself, through RocksDB's *compaction service*. RocksDB still chooses the files and installs the new ones. No format changed.
**Still holds:** no. Release 0.6.0 deleted the merges, and commit e416c52b still has them.
**Superseded by:** [RocksDB makes every compaction](#why-they-were-deleted).

## The problem

At the design size a counter is read by 5.7 compactions for each transaction, [at 0.55 µs a row](write-buffer-size.md). On seven machines with 300 million keys at 90,000 a second, compaction took 40 to 100% of a core, more than any other work after the commit.
Its profile is flat: a heap of iterators, three comparisons of each key, thread-local counters, and a string for each field. A flush [writes the same rows from Java](one-row-for-each-key.md) in a fifth of that time.

## The options

Only the last was built.

| Option | Verdict |
| --- | --- |
| Fewer rows, by two stages of merges | 1 µs by arithmetic, for up to eight more runs in each scan. It can still be added |
| Counters in files of our own | Needs twins of the atomic flush, snapshots, checkpoints, the scrub and repair, and waits for an upgrade |
| Merge in Java, ingest the result and delete the inputs | The Java binding has no atomic replacement. The result would hide newer flushes, and a snapshot would lose its rows |
| **The compaction service** | Meant for compactions on other machines. Only the C interface has it, but the same library exports that |

## How it stays safe

- **It can always decline.** Any exception deletes the new tables, and RocksDB makes that compaction itself. So damage and a full disk are reported as before, by RocksDB.
- **An input counts only once its whole file has matched its CRC-32C.** That spares knowing RocksDB's block checksums, and is faster. The blocks must also adjoin, and hold as many rows as the table says.
- **An output is read back** against the checksum of what was in memory. RocksDB then opens it, and checks the number of rows read against its own.
- It leaves to RocksDB every compaction that the engine asks for, any into level 0, more than 64 runs, blocks over 256 KiB, deleted ranges, and files of 0.1.0.
- It is on only for the one release of RocksDB whose protocol was read. After an upgrade of the library, `TableMergesTest` fails until somebody has read it again.

`TableMergesTest` compares every snapshot with a map through merges of many levels, also of tables that RocksDB has written. The engine's tests that use its `Rig` run with it on, and those of the model, racing readers and upkeep also without it.
Six bugs were planted in turn, and it caught five: snapshots ignored, or off by one; deletes dropped above the last level; an ingested file's sequence number ignored; and no checksum. It missed a block that ends within a key's rows, presumably since RocksDB's readers go on into the next block.

## The gain

A program gave one engine 8 million transactions of the reference mix without record rows, with accounts and buffers at a thirty-second of the design size. Both columns ran side by side, once, on busy cores of a 32-core virtual machine (AMD EPYC, family 26).

| | RocksDB | In Java |
| --- | --- | --- |
| Rows of counters and remembered keys that were read, for a transaction | 8.3 | 9.4, with one more compaction at the end |
| Compaction, µs for a transaction | 4.29 | **1.99** |
| The same for a row | 0.52 | **0.21** |
| The drain, as a control | 1.48 | 1.47 |

So the design size should gain about 2 µs of its 3.6, and two million accounts about 0.6 of 1.1. Those two are arithmetic.

Of a row's 0.19 µs in a profile, the tournament takes 0.05, reading and expanding 0.035, building blocks and filters 0.05, LZ4 0.03, and checksums and the disk 0.015. The floor is about 0.07, for LZ4 both ways, the filter and the disk.

## What went wrong

- **The first result crashed RocksDB.** Two flags of an output have no default, and one that was left out sent the file to level -1. Hence the check of the release.
- **The process could no longer exit.** A thread of RocksDB that has called Java detaches when it ends, which blocks once the JVM has stopped, and RocksDB's exit handler waits for those threads. A node now skips that handler, and `ExitTest` checks it. An embedded store must not change how its program ends, so it keeps RocksDB's compactions.
- In one test RocksDB compacted a damaged table without complaint, where the merge had refused it. The bit was in the first block, which presumably was still in its cache from the ingestion.

## What is left

- A file of level 0 needs the *epoch* of those that it replaces, which no interface tells. So once undated IDs have filled their six levels, their smallest merges go to RocksDB again.
- `LARGE` rows are short too since [their values have files of their own](value-files.md), but RocksDB must go on flushing that column while older releases may run.

## Why they were deleted

Independent testers (models) found three bugs in release 0.5.0 that all came from this design.

- [A merge turned a damaged byte into a wrong balance](bugs/merge-vouches-for-damage.md). The second rule under "How it stays safe" was wrong.
- [Every node crashed at its first merge](bugs/preloaded-allocator-crashes-a-merge.md) under another allocator, and each compaction leaked a little heap.

| Option | Verdict |
| --- | --- |
| Mend each: check every block, take RocksDB's own `malloc`, and detach its threads | The first needs a twin of RocksDB's block checksums, whose absence was a part of the gain. The private protocol and the changed exit of the process would stay. Not built |
| Keep them behind a setting | The bugs would stay for whoever sets it. Not built |
| **Delete them** | About 1,400 lines go, and no format changes |

The price is the gain above: by the replay, about 2 µs of compaction for a transaction at the design size. That gain was never shown on whole nodes.
