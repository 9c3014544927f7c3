# Engine layout: one choice for each kind of table

**Decided:** small values in levels, large ones separated, appended rows in tiers.
**Still holds:** for those three layouts.
**Superseded by:** [deleted rows](deleted-rows.md), for when space is given back and tiers are merged.

Every replica stores about five distinct keys for each transaction of the reference mix, so the
engine's CPU is paid seven times. All figures are single runs on a shared 32-core virtual machine with
other load on it; differences under a fifth are noise. [Sorted layers](sorted-layers.md) later replaced
the memtables and the drain's second thread.

## Levelled or separated values

`bench size --rate 90000 --seconds 35 --accounts 1000000 --details-bytes 1333 --rewrites 2 --memory-mb
192`: 1.3 GB of details and 2 GB of payments, with direct reads so that the page cache could not help.
None stalled. Figures are for each transaction.

| `LARGE` and `APPEND` values | Commit | Flush, µs | Compaction, µs | Written, B | Debt, MB | Disk, MB |
| --- | --- | --- | --- | --- | --- | --- |
| Levelled | d5415dd | 2.3 | 10.5 | 1,690 | 168 | 1,943 |
| Separated | d5415dd | 3.6 | 8.2 | 864 | 24 | 2,445 |
| Separated, first level sized to the buffers, readahead | df56b0b | 3.6 | 6.1 | 805 | 0 | 2,449 |
| The same, with payment keys and request IDs in tiers | df56b0b | 3.5 | 4.4 | 750 | 0 | 2,446 |

Separating halves what is written, and `LARGE` keeps it. But a 300-byte payment is a poor thing to
separate: it compresses badly alone, and a scan reads each one apart. Replaying 1.9 million recorded
transactions of the reference mix, less its rewrites, with 256 MiB:

| Payments, in tiers | Flush, µs | Compaction, µs | Disk, MB | Payments scanned a second |
| --- | --- | --- | --- | --- |
| Separated (a0a04ef) | 3.1 | 3.9 | 719 | 213,000 |
| **With their keys,** in 32 KiB blocks (16 KiB as kept) | 2.2 | 4.2 | 530 | 805,000 |

So `APPEND` is tiered and not separated. Each fourfold growth adds one more rewrite, which runs this
short do not show. Request IDs stay levelled although tiers were cheaper: they expire, and tiers could
hold several days of dead ones.

## The drain

The first drain, one thread, cost 9 to 11 µs for a plain transfer and 14 for the mix. That capped a
node near 100,000 a second. Profiles showed cache misses nearly everywhere, and little computing.

| Step | Commit | Effect |
| --- | --- | --- |
| Sort packed numbers instead of comparing keys; prefetch | cc42ca2 | 11.2 to 10.9 µs. The misses only moved |
| Prepare one piece while the last is written | 7037ca2 | 116,000 to 125,000 a second (medians of three, quiet machine), for a fifth more CPU: small pieces make each skip-list insert dearer. Pieces are now 4 MiB or more |
| Insert hints, and no memtable Bloom filter | 5993bb3 | Writer 4.9 to 3.9 µs |
| Copy each table's writes into one array and sort there, instead of hashing | 1d712e0 | Preparing 5.9 to 3.0 µs, of which about 0.8 moved to the writer |
| Cap write buffers at 256 MiB | | The writer takes 2.3 µs with 64 MiB and 4.5 with 512; compaction 4.2 and 0.8 |

Drain, flush and compaction together went from 19.5 to 12-13 µs for the mix. Leaving files uncompressed
saved a further microsecond for a third more disk, and was dropped.

At 35f18df, `bench size --seconds 85 --memory-mb 2048 --executors 6` held 176,000 plain transfers a
second, at 7.1 µs in the drain, 2.0 in flushes and 3.8 in compactions. The drain was still the limit.
Its largest part is RocksDB's skip list; packing request IDs into blocks, as undo records are, would
remove a fifth of the keys.

## Reads

- A cached RocksDB get costs 5 µs, so small values have a hot cache outside the heap, which the drain
  writes through.
- Each transaction checks that its request ID and its payment are new. Both ascend with time, so the
  greatest one for each bank settles that. The first version looked only after the first slash, and did
  nothing for payments, whose keys start with two banks.
- On virtual machines, fresh page-cache pages were most of the flush's cost, so 5993bb3 made all I/O
  direct. That was right for flushes and wrong for reads: reading the books of 300,000 accounts took
  40 s, and a get at an old version went from 0.1 to 2 ms. Since a0a04ef only flushes and compactions are direct.

## Size

One store with 2 GiB, 16 executors and plain transfers as fast as it would take them, for 25 s after a
restart, using the steps of `bench size`. All reads were direct at these commits (aaeaf6c; d5415dd for
the largest), so the budget was all the memory there was. The load average was about 40. Every total was exact.

| Balances | Loaded, MB | Restart, ms | Off heap, MB | Live heap, MB | Rollback of 60,000, ms | Transfers a second | Disk read, B a transfer |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 3 million | 39 | 404 | 2,392 | 928 (a full window) | 4.9 | 128,000 | 69 |
| 30 million | 380 | 583 | 2,616 | 246 | 1.3 | 74,000 | 1,381 |
| 300 million | 2,869 | 622 | 2,958 | 326 | 1.3 | 24,000 | 6,039 |

Memory, restart and rollback hardly move with a hundredfold size. Throughput does: the smallest waits
for the drain, and the others for disk reads, with caches that 35 s had only begun to fill. Restart is
the engine's alone, with no log to replay. These balances are all equal, so they compress better than real ones.

## A full disk

Checked on a real 500 MB file system, both when the engine's own reserve refuses first and when a flush
runs out of space. Reads went on, writing resumed within 0.7 s of space returning, and the state matched the model's.

## Details moved from the manual

These held while 0.5.0 was begun, when the manual was shortened to what a user acts on.

From [storage.md](../docs/internals/storage.md), "Table layouts":

Every 200 ms the *drain* copies the newly committed writes into a write buffer, which has one row for each key. It is sorted and *flushed* to files
when full, or after 10 s. After a crash the log replays at most two buffers, each of up to about
a million ledger transactions. Flushes, compactions and deletes are paced, so that the log's syncs do not wait.

Writes wait while one kind of data has 60 files that compaction has yet to reach (1,000 for `APPEND`
tables and undated request IDs). `status` then names the storage engine as the limit.

Once a table holds data, its layout can change only from `APPEND` to `RECORD`.

- **`SMALL`** is for values of a few dozen bytes that change often. Rows of up to about 190 bytes, with
  key and table name, stay in the *hot cache*. Every replica writes through it, so a new leader starts warm.
- **`LARGE`** is for values that change seldom. From 512 bytes they lie in separate files. Every replica
  reads a value that is replaced, unless at most 64 bytes of it differ.
- **`APPEND`** is for rows that are written once. Prefer keys of the form `owner/ID` or `owner/other/ID`,
  with ascending IDs: for up to 4,096 owners, such a key is known to be new without a look-up.
- **`RECORD`** is [stored apart](../docs/internals/storage.md#the-record), and takes only appends. The others accept any write.

Scans learn to jump stretches of deleted keys, so a queue does not slow down with age. A layout gives
its space back once a quarter of its keys are deletes, or 15% of its bytes are replaced large values.
Above about 50,000 payments a second, or 24 MB of writes, more files gather between compactions. If the disk has twice the
layout's size and 8 GiB free, up to half of the layout, or 1 GiB, may then be dead.
Giving space back waits for any backup, and `APPEND` tables need twice their size in free disk for it.
