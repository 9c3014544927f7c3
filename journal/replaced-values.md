# Applying a batch that replaces more than fits in memory

**Decided:** old values are read a few megabytes at a time, and an undo run that outgrows two pieces goes straight to files.
**Still holds:** yes.
**Superseded by:** [files of values](value-files.md), for large values that the history can point to.

A member stored 3,500 values of 1 MiB and deleted them in one transaction. It was Committed, and then
every replica ran out of heap, again at each restart. The drain cut its work by the batches' bytes, and a
delete has a dozen. The undo record holds the old value, so one legal transaction can need 50 GB of them.

| Option | Why not |
| --- | --- |
| Charge a delete for the old value, and refuse large ones | The leader would have to read before every blind delete. Logs that already hold such a batch would still be poison, and so would many small deletes that a follower meets at once |
| Apply one batch in several steps | The engine's position is at the end of a batch, and readers would see half a transaction |
| Leave the old value where it is, and point to it | RocksDB cannot give a separated value a second key |
| Throw the piece away when it grows too large, and do it again another way | The drain has side effects on caches and metadata, and each would have to be safe to repeat |
| **Switch to files in the middle of the run** (08b7418) | |

Undo records come in key order and state committed facts, so writing them early harms nobody. A spilled run
counts once the flush lists it. A start deletes blocks beyond the flushed position, because the replay may
cut its pieces elsewhere and then meet them. A run larger than the history's whole budget would be reclaimed
at once, so it is not written: deleting data to free a full disk should not need as much again.

One node with a heap of 683 MiB and an engine of 425 stored 7,000 such values and deleted them in one
transaction. Its peak resident memory went from 1,412 to 1,487 MiB. The values were zeros, so this says
nothing about the disk. `MemoryBudgetTest` does the same with 640 MiB and a heap of 64.

Looking for the same mistake found three more:

- Four bytes of a batch can name a key of 130, by a table's number. A piece now also ends by what it takes once expanded.
- Each table kept its largest buffer, so 100 tables that once took 7 MiB held a gigabyte.
- All of one key's records lay in one block, so a reader of a large, busy key could fetch 64 MiB for one
  value. Blocks now end at a key *and a sequence number*.

The last also made a key's whole history linear. Processor time for pages of 1,000, on a loaded machine:

| Changes | 0.1.0 | 946a67b |
| --- | --- | --- |
| 100,000 | 0.81 s | 0.12 s |
| 1,000,000 | 45.5 s | 0.28 s |

Ordering a key's records newest first would have suited that listing. But a get at an old version needs
the first record *after* it, to jump to the run before. A block is therefore named by where the next one
begins, which serves both with forward seeks. Runs of 0.1.0 keep their names, and a flag tells them apart.
