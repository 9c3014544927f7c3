# What the work after the commit costs now

**Decided:** the indexer is lent its arrays, and a jar's indexer gets many rows at a time. A finished file's rows are sorted by counting. The write buffer and the stored form of history stay as they are.
**Still holds:** yes. The aim was 5 µs with compaction, from about 8 and 1 to 5. **It was missed:** the rest fell by a tenth, and [compaction](own-merges.md) by three fifths, which 0.6.0 gave up again.
**Superseded by:** nothing.

## The method

A *replay* gave one store 2.1 million recorded transactions of the reference mix on a million accounts, at a fixed rate and after a warm-up. The drain, the flush, the indexer and the tree had their own threads, as in a node.
Builds ran side by side on busy cores of a 32-core virtual machine (AMD EPYC, family 26), where like ones differ by 2%. The rig's machine takes about a fifth longer.

## The result

This is one pair at 160,000 a second, in µs for a transaction. The later build also has [files of values](value-files.md), which take over RocksDB's flush, and a faster reader of batches.

| | Before | After | What changed |
| --- | --- | --- | --- |
| The drain, with the record | 2.68 | 2.55 | [Short turns](even-work.md) need no second thread |
| The flush, with its helpers and RocksDB's | 1.97 | 1.78 | A file's index, 0.26 to 0.11 in profiles of different runs. Fetching each row's newest state ahead, 1.64 to 1.53 together with longer rests |
| The indexer | 0.92 | 0.83 | Lent arrays, and fetching a batch ahead. Its garbage fell from 1,200 to 580 bytes |
| The tree | 0.74 | 0.70 | The salts of 64 rows in one call, and fetching ahead |
| The collector | 0.25 | 0.05 | Less garbage. So short a run has few cycles, and this is rough |
| **All** | **6.58** | **5.95** | |

**A jar's indexer went to another thread for each row.** In a loop on overloaded cores that took 42 µs a row, and now takes 0.9 in batches of a hundred. A rebuild from the record went row by row [until 0.6.0](bugs/jars-index-is-rebuilt-row-by-row.md). No benchmark has such a jar.

## The archive

On a lone node at 15,000 a second, with a folder, the writer took 3.7 µs. On the rig at 110,000 a follower that only reads chunks took 0.7.

| The writer | µs |
| --- | --- |
| Reading its log back, of which 0.75 expands entries only to check them | 1.4 |
| Signing, encrypting and encoding | 0.5 |
| Writing a chunk and its twin; reading both back | 0.35; 0.35 |
| Listings, heads and the rest, which do not grow with the rate | 1.1 |

So [the twins](twins.md) cost about 0.25. Objects are now encrypted and decrypted in arrays of their exact size, which spares two copies and was not timed.
The archive is not why `--full` is dearer. In that run of the rig the follower took 30.8 µs, of which its feeds took 3.7, and its collector and client port rose too.

## What stands in the way

The profile before these changes had no part over 0.5 µs.

| Stage | µs, of 8.4 in that profile | Of which cannot go | To get the rest |
| --- | --- | --- | --- |
| Decoding | 0.5 | 0.2 | Share the window's decoding, which lacks the priors |
| Finding and extending rows | 1.3 | 0.4, for misses of the cache | [Counters in place](unfetched-counters.md) gave 0.35 |
| History | 0.5 | 0.2 | Differences in place of LZ4: a new format for 0.25 |
| The hot cache, sorting and tables | 0.85 | 0.5 | |
| Request IDs in the flush | 0.55 | 0.3 | Keep each one's sorting key from the drain |
| The record's files | 1.6 | 0.9, for packing, SHA-256 and the kernel | |
| The indexer | 1.15 | 0.6 | Gather a batch's postings before storing them |
| The tree | 0.95 | 0.55, for SHA-256 | |

| Tried or weighed | Result |
| --- | --- |
| The compiler's usual limits for inlining | None in a replay: 7.11 against 7.19 |
| History made from the log only when it is read | Not built. The first read of ten minutes ago would wait for minutes |
| One thread for the drain, the indexer and the tree | Not built. It would save two fetches of 0.04, and be full at 190,000 a second |
| SHA-256 of many rows in vector lanes | Not built. By arithmetic it wins only with AVX-512 |

**A wrong guess:** the indexer's CRC-32C takes 40 ns for a short key, and I blamed the fresh array that it had just been copied into. With a lent array it takes as long. It may wait for the earlier posting's store.
