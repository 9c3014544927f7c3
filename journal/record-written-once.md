# Should the record reuse the leader's packed bytes?

**Decided:** no. The record stays in sorted segments of each replica's own, because it is under a fifth of what a replica spends after a commit.
**Still holds:** only in that the leader's bytes are not reused. Its estimate of the saving was right.
**Superseded by:** [the record's files](record-files.md), which were built for their other uses.

## The problem

Drain, flush and compaction took about 11 µs of every replica's time for each transaction, on seven nodes at 70,000 a second.
Payments are most of the bytes, and each is packed by the leader, unpacked, sorted, merged and compressed again. The plan was a
*record file*: the leader's packed bytes, cut at committed IDs, named by their hash, and indexed by owner on each node. It was expected to save 4 µs.

## The most that it could save

The wrong guess was that time goes where the bytes are. To test that, 3.2 million transactions of the reference mix on a million accounts were
recorded, in entries of 40, and replayed into engines that throw rows away after decoding them. No real design can be cheaper than those.
These are single runs, side by side on a shared 32-core virtual machine (AMD EPYC), in µs for each transaction.

| Engine | Drain | Flush | Compaction and the rest | All |
| --- | --- | --- | --- | --- |
| That of 0.2.0 | 2.85 | 2.84 | 1.81 | 7.50 |
| With [one sort](one-sort.md) | 2.80 | 2.46 | 1.77 | 7.03 |
| The same, storing no record | 2.56 | 1.37 | 1.70 | 5.63 |
| The same, storing no record and no request ID | 2.18 | 0.95 | 1.51 | 4.64 |

So the whole record costs 1.4 µs, and request IDs 1.0. Time goes by rows, and a transaction has 1.3 rows of the record among about seven writes.
Two thirds of it go to decoding and to the state: counters, their history, the hot cache and their compaction.

## The two candidates

Neither was built into the engine. Their bytes were made from 400,000 of the same transactions, with the log's own packing.

| | Whole packed entries | The record's rows in a frame of their own | Sorted segments |
| --- | --- | --- | --- |
| Disk for a transaction, before any index | 247 B | 153 B | 195 B |
| The same under `bench kv`, by reasoning | 2.7 KB, in any entry that also has a payment | Nothing | Nothing |
| SHA-256 for the file's name, on each replica | 0.17 µs | 0.11 µs | None |
| Unpacking, to read one row | 22 µs | 15 to 17 µs | A block serves all of an owner's rows from 10 s |
| A small bank's 100 rows, each from another flush | 2.2 ms, and the index | 1.5 to 1.7 ms, and the index | 0.4 to 0.6 ms in all, with [short rows](aged-store.md) |

The frame of their own is the better candidate. An [earlier trial](periods.md#two-candidates) of the log with an index took 0.45 to 0.66 µs to write.
With the hash, and with reading each file back, it would save well under 1 µs. For that:

- Digests, backups, exports and audits take rows in key order. Each row would cost an unpacking, unless all of them changed their order, and the digest its definition.
- Checkpoints, the scrub, repair and the atomic flush would each need a twin for the new files.
- The leader, which is the busiest node, would pack two frames for each entry.

## What is given up

Equal files would have had other uses, and these remain open. The archive's copies of the state hold the record a second time. One damaged segment costs
a copy of the whole state. `compare` reads every row, where it could have compared hashes.
