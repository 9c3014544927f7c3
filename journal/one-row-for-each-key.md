# One row for each key

**Decided:** a write buffer is one hash table, whose row for a key holds every state since the last flush. Caches and history are written from those rows, once for each flush. Table files are written from Java.
**Still holds:** yes. The aim was 2 µs a transaction for all that is not the record, from 4.5. **That was missed:** real nodes gained 0.4 to 1 µs in the drain and the flush, and some compaction.
**Superseded by:** nothing.

## The problem

All seven replicas drain, flush and compact every transaction. [Two rounds of tuning](after-the-log.md) had left that level with 0.2.0.
The drain grouped each 200 ms by itself. So a busy key got a row, an undo record and a write to the hot cache fifty times for each flush, and the flush sorted all of those rows.

These are the counts for one transaction of the reference mix, on a million accounts at 40,000 a second.

| | Writes | Keys in a drain | Keys in a flush |
| --- | --- | --- | --- |
| Balances and held amounts | 2.49 | 1.99 | 0.95 |
| Banks' positions | 1.87 | 0.02 | 0.00 |
| Holds and their index | 0.48 | 0.48 | 0.26 |
| Request IDs and remembered keys | 1.12 | 1.12 | 1.12 |

## The roofline, and my wrong guess

The machine was a shared virtual one with 32 cores (AMD EPYC). A read from memory takes 170 ns if it depends on the last one, and 10 ns as one of many.
I allowed 40 ns for each step on a write or a row, and expected 1.8 µs. A transaction still has about 39 such steps, and **they take 90 ns each.**
The first build gained nothing at all.

A decoder that was written as one flat method, with no checks and no requests' keys, took 170 ns where the real one took 440. So about half of the time goes to being checked, general code.
Sampling by instruction found one hot place, the prefetch loop, with 9%. No other instruction in this work had much over 1%.

## The steps

A *replay* feeds 2.4 million recorded transactions into one engine, after 1.2 million to warm it up, and throws the record's rows away. Like replays differ by a tenth, so only builds in one row of this table can be compared. They ran side by side, once.
Figures are µs of drain, flush and RocksDB's own flush, for a transaction.

| Change | Before | After | Cores |
| --- | --- | --- | --- |
| One row for each key, and the caches written at the flush | 4.99 | 5.01 | Quiet |
| Table files and history from Java, with LZ4 in Java | 4.97 | 5.21 | Busy |
| Tighter prefetch loops, one reading of the keys for a sort, and copies by words | 5.21 | 4.63 | Busy |
| The last two together, with the native LZ4 in RocksDB's library | 5.01 | 4.24 | Quiet |
| All of those, and the first of the two changes to decoding below | About 4.5 | 3.75 | Quiet |

The old engine's drain is taken from its profile in the first row, and estimated in the last, because the counter of one of its threads was lost.

**Real nodes** ran `bench steady --voters 1 --rate 25000 --accounts 100000 --warm-up 35 --seconds 40` on a separate 32-core machine, each with its driver on eight cores.
The first four builds ran side by side, in turn with the last three, three times. These figures include the record and its index. The host withheld much time in the very first run.

| Build | Drain and flush | Compaction | Indexer | All, with upkeep |
| --- | --- | --- | --- | --- |
| 0.2.0 | 9.50; 8.51; 8.97 | 0.54; 0.84; 0.85 | None | 10.10; 9.41; 9.89 |
| Before, `66098e04` | 7.59; 6.86; 7.37 | 1.38; 0.62; 0.84 | 1.85; 1.72; 1.68 | 10.88; 9.25; 9.96 |
| Decoding, `eaa91021` | 7.50; 7.16; 7.27 | 0.56; 1.12; 0.96 | 1.72; 1.69; 1.65 | 9.84; 10.03; 9.95 |
| Rows and tables, `09fda0c4` | 6.56; 6.48; 6.56 | 1.13; 1.17; 0.69 | 1.85; 1.78; 1.64 | 9.61; 9.50; 8.95 |
| Other work, `3e7c2e31` | 5.98; 5.19; 5.71 | 0.98; 0.54; 1.11 | 1.61; 1.47; 1.68 | 8.64; 7.25; 8.55 |
| No needless deletes, `3bf0402f` | 6.33; 5.43; 6.13 | 1.29; 0.86; 0.62 | 1.71; 1.51; 1.78 | 9.39; 7.80; 8.58 |
| Late dated IDs apart, `545647d0` | 6.00; 5.05; 6.37 | 0.18; 0.18; 0.71 | 1.61; 1.42; 1.76 | **7.85; 6.70; 8.89** |

So a replica spends 1 to 2.7 µs less than one of 0.2.0, where 4 were wanted. So short a run puts some of the last row's compaction off.
The last row but one is **worse** than the row before it. That commit also appended the record in parts of 256 KiB, to keep them in the processor's cache. Parts are now small only under a backlog, which was not timed again.

**Decoding** was timed alone, as the least of twenty rounds. Making a request's key and row in place, and decoding a counter's prior only on demand, took it from 441 to 379 ns.
Copying names as two words, in a method that is short enough to be inlined, and skipping a prior in one step, took it from 385 to 306. A follower decodes twice, so it gains that twice.

**Compaction** needs a longer run. These are its milliseconds in a replay of 4.8 million transactions, with the 47 flushes of 10,000 a second.

| Column | Before | After | Why |
| --- | --- | --- | --- |
| Dated IDs | 1,526 | 641 | A flush's IDs overlap the last flush's only at their edge. The late ones now get a file of their own, so the rest go straight to the last level. What is left joins files of under 4 MiB, which only a low rate makes |
| Remembered keys | 1,568 | 322 | 16 files gather in place of 4. Up to a third of that was only put off |
| Small rows | 6,547 | 6,133 | A key that came and went within one buffer leaves no delete |

## Writing RocksDB's files from Java

I had planned files of our own for request IDs and history. They would each have needed a twin of checkpoints, the scrub, repair and the atomic flush, and could only have begun after an upgrade.
RocksDB's table format 4 is frozen and takes 400 lines, and its Bloom filter has a hash of ten lines. So no format changed, and 0.2.0 reads the files.

A row takes about 100 ns, compression included, where RocksDB's writer took 230. History no longer passes through RocksDB's own buffers, whose thread fell from 0.29 to 0.08 µs.
LZ4 in plain Java took 545 ns for a transaction, and the native one 214.

## What reads pay

A read now looks into the buffers before the hot cache. These are ns in one run on busy cores, with 37 unflushed drains.

| | Before | After |
| --- | --- | --- |
| A transfer's four counters together | 1,773 | 1,414 |
| One balance | 502 | **805** |
| One balance in the recent past | 4,486 | 1,828 |
| A scan of 8 rows | 218,000 | 162,000 |
| A long scan, for each row | 1,211 | 865 |
| A table's first scan, which sorts its layers in cold code | 42 ms | **85 ms** |

A single get has since been made to fetch its bucket of the hot cache while it looks into the buffers. That was not timed.
History no longer limits a buffer, so at the peak one holds twice as many transactions, and a start after a crash may replay twice as many.

## What did not help

| Idea | Result |
| --- | --- |
| Raw addresses in place of checked memory segments | Drain 1.99 against 1.98, flush 2.00 against 2.23. Not worth a crash of the process on a read after closing |
| The compiler's usual limits for inlining | 3.91 against 4.24. The node keeps the [lower ones](jvm-options.md) |
| Still higher limits, and a collector with no barriers | 3.48 against 3.75 |
| No unrolling and no wide vectors | 3.86 against 3.75 |
| Copying a busy counter's states out in one loop, for its history | 268 ns against 277 |
| Keeping the decoder's position in a local variable | 308 ns against 306, as [before](after-the-log.md#what-did-not-help) |

## What limits it now

For a transaction, decoding takes about 0.45 µs, finding and extending rows 0.95, and the filters 0.06. In the flush, sorting and fetching take 0.45, history 0.35, the hot cache 0.3, the tables 0.25, and reading them back twice 0.2.
Compaction adds 0.3 to over 1, by the number of accounts. These were not built, and their gains are estimates:

| Idea | Gain | Price |
| --- | --- | --- |
| The drain reads the window's decoded writes | 0.45 µs | The window has no priors, so every replica would read cold keys from its disk |
| History in commit order, and sorted only for a reader | 0.45 µs | A new format, and an auditor's node would sort 10 s of writes for one get |
| History as differences, with no compression | 0.3 µs | A new format |
| Counters changed in place, with the window as their history | 2 µs | The engine would hold what can still be undone |
