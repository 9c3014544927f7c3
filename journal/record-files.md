# The record in files of its own

**Decided:** appended rows are written once, in commit order, to files that are equal on every replica and named by hash. The archive stores no such file while it has its log.
**Still holds:** yes. The files do all that they were meant to, except to save much time. **The aim was that the record and its index cost well under half as much, and that was missed.**
**Superseded by:** nothing.

## The problem

Each replica sorted and compressed the record into [segments](periods.md) of its own. So the archive held it twice, one damaged segment cost a copy of the whole state, `compare` read every row, and a start opened every segment.
[An earlier study](record-written-once.md) had put this off, since it would save little time.

## What a file holds

Only the last was built. The first has the earlier study's figures, and the next two are estimates.

| A file of | Disk for a transaction | To read one row | Flaw |
| --- | --- | --- | --- |
| The leader's packed entries | 247 B; 2.7 KB under `kv` | 22 µs, and more as entries grow | Backups, exports and audits go in key order, and would unpack an entry for each row |
| Plain rows | About 430 B | One read | Twice the disk. Writing and hashing the extra bytes costs as much as packing them |
| Rows in compressed blocks | About 230 B | One read and a block | A library's output may change with its version, and the hash must not |
| **Rows that refer to a sample of their file** | 254 B with the index, where segments took 213 | One read | A packer of our own, of about 100 lines. It finds no repeat within a row |

So rows are compressed again after all, which the plan had ruled out. Nothing is sorted but the owners' names.

## The obstacles, and the way round each

- **Key order.** Each file ends with an index of where each owner's rows lie. Digests, backups and exports kept their order and their formats.
- **A twin for the atomic flush.** The files lie among RocksDB's, and their list is in the write that stores the position. A file may be ahead of that, and a start cuts it back.
- **A twin for checkpoints and the scrub.** A file that ends with its own CRC-32C always has the same CRC-32C. So both take it as one more name with a checksum.
- **Cuts in the log.** None had to be added. A file ends when it is full, or at a period's seal, and every replica sees both at the same transaction. A replica that has cut elsewhere is in step again at the next seal.
- **Damage in the open file.** It is cut on the spot, under the hash that was computed as it was written. It is then a damaged file like any other, and a prefix of the peers' files.

## What it saves

Seven nodes ran `bench steady --accounts 50000 --warm-up 25 --seconds 28` on a quiet 32-core virtual machine (AMD EPYC), three times in turn. The second build is `2c684aa8` with `3c8d69f0`. These are the leader's µs for a transaction. The host withheld time in the first run.

| | Drain and flush | Indexer | The whole node | Excess p99, ms |
| --- | --- | --- | --- | --- |
| Segments, `f5851adf` | 7.58; 6.93; 6.74 | 1.76; 1.69; 1.70 | 44.5; 43.2; 42.9 | 18.5; 14.6; 14.8 |
| Files | 6.16; 6.05; 6.08 | 1.60; 1.57; 1.62 | 43.3; 43.1; 43.3 | 13.5; 13.0; 13.9 |

So those threads save 0.9 µs, of about 3.8 for record and index. In so short a run the compiler and the collector take half of it back, and the whole node shows no gain.

**I had estimated 0.55 µs for the files, and the first version took 1.9,** as much as segments. The estimate counted instructions. But between two drains every table leaves the processor's cache, and each match of the packer costs several wrong branches.
These are profiles, and the two columns are of different runs, so they show only where the time went.

| Step | First version, on a lone node | In a replay, after the change |
| --- | --- | --- |
| Packing | 0.5 | 0.33, with fixed tokens and a step of one word |
| Finding the owner | 0.5 | 0.15, for 128 rows at a time in flat arrays |
| Writing, reading back and syncing | 0.3 | 0.27 |
| SHA-256 | 0.14 | 0.17 |
| The file's index | 0.2 | 0.2 |

The leader's own bytes would save only the first row. So about 0.8 µs is the floor of any hashed file with an index by owner.

## The index by account

Its time goes to passing over the other writes of each batch (a quarter), to the ledger's postings (a third), and to writing and merging runs.

| Idea | Result |
| --- | --- |
| Read its rows from the files, and not from the batches | 1.57 against 1.39 in a replay. It now does so only to catch up, where unpacking the log took a third of its time |
| Runs of 480,000 postings, merged 32 at a time, in place of 120,000 and 16 | A posting is merged twice, and not three times, at 0.26 µs each. But a run no longer fitted the cache, and writing it took back most of what a short benchmark could show |
| A run in 64 parts, by hash | Built, so that each part fits the cache. Seven nodes showed 1.3 to 1.4 µs before and 1.2 to 1.4 after, in runs that differ in more than this, so no gain is proved |
| One node indexes each file, and the others fetch that | Not built. A statement would scan the last half minute, which for the largest bank takes seconds |

## Reads

One store with 4 million recorded transactions, side by side with the old engine on quiet cores, in µs of the thread's time. This is one run.

| | Segments | Files |
| --- | --- | --- |
| A row, in a scan of all in key order | 1.4 | **2.3** |
| The same from a cold disk, by the clock | 2.7 | 3.3 |
| A get | 8 | **13** |
| Up to 100 rows of one owner | 300 | **620** |
| A poll with nothing new | 14 | 4 |
| 8,000 transactions in commit order, as for a receipt or a summary | 277,000 | 3,700 |

Two thirds of an owner's page are the system calls, one for each row. Mapping the files would avoid them, but a bad sector would then be a signal, and not an error.
Many tiny files, as a quiet cluster makes, slow a scan across owners, since each slice of it looks into each. That was not timed.

A real node was given 60, 8,640 and 60,480 tiny files, on overloaded cores. It started in 10, 9 and 12 s with about 300 files open, and an empty poll of a statement took 45, 25 and 22 ms.
That run also found that the index, when rebuilt from the start, took the path for segments and sorted all the files. The node would not stop for ten minutes. That path now ends where the files begin.

In `bench age`, all rows of a quiet owner took two to six times as long on the thirtieth day, since the scan read about 50 pieces of filters from RocksDB. With a cache of those it took 180 µs on the first day and 129 on the last, in one run on busy cores.
No other cost of the record grew by more than a fifth in that run. A restart went from 78 to 92 ms, where with segments it had doubled.

## Archived once

A file follows from the log, so a copy of the state only names it. To store the files and drop the log instead would end restores to any ID.
Where a retention deletes log whose rows the nodes still have, the file is stored just before. Keeping that log instead would have made the retention meaningless, as the record stays for years on a roomy disk.

**The second copy had been a safeguard, though nobody had meant it as one.** A chunk that rotted before the newest copy used to cost a restore nothing. Now every later copy needs it, so one bad object could have cost all that followed.
A running cluster checks those chunks as it does a copy's pieces, and stores the file if one fails. For a cluster that is lost first, `restore --retire-damaged` retires the record through the hole, so the state is whole. A parity object for each file would also have saved the rows, but only from one fault, and it was not built.
The open file stays in each copy for the same reason: rows of an open period cannot retire.

## Copies of the state under load

`bench steady --full` had 1.5 times the plain run's p99. A run's timeline showed why: nearly all its slow writes fell into the 2.5 s in which the writer copied its state to the archive, eight pieces at a time, onto the disk of all seven logs.
So a routine copy now makes two requests at a time, a folder's objects are synced a megabyte at a time, and a small copy reads back less of what it shares. These three were not timed apart.

Seven nodes ran at 25,000 a second on 20 quiet cores for 35 s, with one copy in each `--full` run. The disk was shared with other work, and the later build has other changes too.

| | Excess p99, ms |
| --- | --- |
| `--full`, before | 60 |
| `--full`, after | 10.0; 10.8 |
| Plain, after | 12.7; 11.0 |

Those are two pairs in turn, below the reference rate of 40,000. They show that the long stall has gone, and do not prove the aim of 1.25 times at that rate.

A copy of an unchanged state of 442 MB now reads 206 MB, in place of 515. That includes the node's other reading, and the sample of pieces that is read back.

## What is left

- A restored backup loads its record into segments, as it has them in key order. So does a state that is put together from damaged ones.
- A flush lists no file, but a checkpoint links each one, and copies the open one.
- Each node that becomes the archive's writer still uploads the rest of its state anew, since those files differ between replicas.

## Details moved from the manual

These held at 0.5.0, when the manual was shortened to what a user acts on.

From [backup.md](../docs/backup.md), "What is restored":

- **The record is made again from the archive's log,** as far back as the nodes had it. If some of that log is lost, `--retire-damaged` retires every period through that point instead. The state is then whole.

From [storage.md](../docs/internals/storage.md), "The record":

The rows of `RECORD` tables, and results of over 32 bytes, are appended in commit order to the record's *files*, and never move.
A file ends with the transaction that seals a [period](../docs/internals/storage.md#periods), or that brings it to 128 MiB or about 800,000 rows. It then gets an index by owner.
So every replica makes the same files, and names each by its transactions and its hash. That has these uses:

- A damaged file is [replaced alone](../docs/operations.md#damaged-data).
- A node that fetches a peer's state keeps the files that it already has.
- The [archive](../docs/archive.md#how-it-is-written) stores no file whose log it has.
- [`compare`](../docs/backup.md#compare-replicas) only checks their checksums.

A get reads one page of an index, and the row. A scan within one owner's rows looks only into the files of the time that it covers, and
jumps over long stretches of them that lack the owner. Any other scan looks into every file. Each row is a read of its own, so a scan
that needs many rows of a file that is not in the page cache reads that file whole.

A row refers to text that it shares with a sample of its file's rows, such as the markup of a message. Text that repeats only within one row is not compressed.

Some rows lie in *segments* instead, which are sorted files of RocksDB that differ between replicas, and so have none of those uses.
They are the rows from before the last node was upgraded from 0.2.0, those of a restored backup or of a state that was put together from damaged ones, and those of an embedded store.

Each node indexes the record for [statements](../docs/ledger.md#statements), and for any application that [asks](../docs/procedures.md#indexing-a-record). For each account the index has the places of its rows and their running sum, and for each [reference](../docs/ledger.md#references) its places under each of its banks. A thread adds to it about 50 ms after each commit, so a write never waits for it.

The index is the node's own, in `record-index/`. No copy or backup has it, and its files leave for the [archive](../docs/archive.md#periods) when their rows retire. A node that lacks some of it, as after an upgrade or with a new disk, rebuilds it from the record, oldest first. Until then its statements are right, but read every later entry of their bank.
