# A filter on disk for undated request IDs

**Decided:** the latest undated IDs are in a Bloom filter in memory, and all earlier ones in one on disk, which each node derives from its rows. A new ID costs one read at any age.
**Still holds:** yes. `bench age` still **misses** its ratio of 2, because its first day fits in memory and its last does not.
**Superseded by:** nothing.

## The problem

Over 99% of look-ups are for an ID that is new. The filter in memory was full after half a day at 20,000 undated IDs a second, and a start after two days did not fill it again.
From then on each new ID was [looked for in every sorted run](request-ids.md#many-undated-ids), at up to 55 µs, and with one read of the disk for each run once their filters outgrew the page cache.

## The options, by reasoning

| Option | Judgement |
| --- | --- |
| Files of our own for the rows, in order of time, with an index by hash | Nothing would be merged. But digests, backups, repair and `forget` need the IDs in key order |
| The same in key order, with few and wide levels | Two or three reads, and each ID of 37 bytes is rewritten about fifty times |
| One Bloom filter on disk that is changed in place | Each ID dirties a page: 80 MB a second |
| The same, changed in batches from a log of hashes | A sync in every flush, and a second thing that a crash must leave whole |
| **The same, with RocksDB's newest files as that log** | A write stores nothing for it. It is right whatever wrote the files, 0.2.0 included |

The filter is cut into parts by ranges of keys. A full part is made again from its own rows, so the filter grows without a pass over everything, and needs 25 MB of memory at most.

It knows RocksDB's files by name, size and checksum. I first meant to go by their sequence numbers, but a merge into the last level sets those to zero, and new IDs would have passed for old ones.

A wrong "absent" pays twice. So each line of 64 bytes has a checksum that also covers its place and its file, and the state holds the file's seed. Taking either check out fails a test.

**The file is read, and not mapped.** A read from the page cache took 2 to 3 µs on the test machine, where a mapped one should take a tenth of that. But at the design size most reads go to the disk.
A Java thread that waits in a page fault holds up every pause of the JVM, so a stalled disk would freeze consensus too.

## The result

`bench age` ran three times with its defaults at `d66addb5`, on eight cores of a 32-core virtual machine whose other cores were busy. Times are µs on the first day and on the thirtieth. The old figures are from [an earlier run](aged-store.md) on another machine.

| | Before | Now |
| --- | --- | --- |
| A new ID | 0.31 to 6.8 | 0.62 to 2.2; 0.53 to 3.0; 0.38 to 2.2 |
| An ID of the first day | 11 to 159 | 15 to 57; 20 to 62; 16 to 72 |
| `worst_cost_ratio` | 22 | **6.2; 5.6; 5.7** |

The first of those ratios is that of a quiet owner's rows, and the others are the new ID's. Nothing here should make an old ID cheaper, so that is probably the other machine's disk.
The first day may have become a little dearer, since only half of the filter's memory is in use at a time.

With `--segments-per-day 10 --payments-per-segment 24000`, the first day has outgrown memory too, as a real first day does after a few hours. In one run on quiet cores a new ID then took 2.45 µs on the first day and 2.84 on the last, and an old one 18 and 37.

## What still grows

- An old ID is still looked for in each run, and its row is seldom in the page cache. That is only for a resend.
- Each fold copies the whole filter. By arithmetic, an engine of 14 GiB folds every three hours, and on the thirtieth day that is about 120 GB, or 11 MB a second. A middle level would bound it, and was not built.
- RocksDB merges each ID once more whenever the store has grown several times over.
- A node with a copied state makes the filter from all rows, which at that size would take hours. Until then it is as slow as before.

## Details moved from the manual

These held while 0.5.0 was begun, when the manual was shortened to what a user acts on.

From [storage.md](../docs/internals/storage.md), "Request IDs":

A request's row holds its transaction's ID, a fingerprint, and a result of up to 32 bytes. Its key has
96 bits of the ID's hash and the caller's name, so only one caller's own IDs can collide.

A new [dated](../docs/transactions.md#request-ids) ID costs no look-up if it is at most a million requests late,
and leaves once the horizon has passed its date. An undated one stays for good, unless an operator [forgets](../docs/archive.md#periods) it.

A new undated ID is checked against a filter of the latest ones in memory. Each time that has one ID for every four bytes, a thread moves them to a filter on disk,
which takes up to 3 bytes for an ID and is rewritten as a whole. From then on a new ID costs one read, at any age. A resend, and about one new ID in a hundred, is also
looked for in each of up to about 20 sorted runs. That filter is the node's own. After a copy of the state, or damage, the node makes it again, and meanwhile looks for every ID in the runs.

IDs that 0.1.0 stored also stay,
and cost up to one more look-up. Those that it forgot are taken back from its payments and nettings when the state is first opened.

With less than 1.5 times their size free, undated IDs are merged a slice at a time.
