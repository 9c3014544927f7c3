# History: undo records in runs

**Decided:** old versions are kept as undo records, in runs.
**Still holds:** yes.
**Superseded by:** [replaced values](replaced-values.md), for runs that outgrow memory.

Auditors read any version of the last minutes, on any node. Whatever keeps those versions is paid
for by all seven replicas on every transaction, whether or not anybody reads them.

## Candidates

`HistoryCandidates` (commit a337092, removed in 1d712e0) feeds each the same 2.7 million transfers,
two balances of 2 million and two positions each, in drains of 13,500. It then adds up all balances
at a version 2.25 million transactions back. All totals were exact. One run each, on a shared 32-core
machine; CPU is the whole process, flushes and compactions included.

| Candidate | CPU, µs a transaction | Disk, MB | Scan, keys/s | To open a version |
| --- | --- | --- | --- | --- |
| No history | 5.35 | 55 | | |
| Versioned keys: a put of (key, version) for every write | 10.99 | 291 | 760,000-790,000 | Nothing |
| A snapshot every 10 s, plus replay of the log | 5.71 | 449, log included | 800,000-860,000 | 410-460 ms, and 425,000 keys on the heap |
| **Undo records, packed into sorted runs** | 6.58 | 136 | 1,030,000-1,320,000 | Nothing |

Snapshots are the cheapest to write, and lost on all else. They do not survive a restart, the log must
be kept for the whole retention, and each open version holds memory, so a single get at an old version
costs half a second. Versioned keys double the write cost, as they cannot coalesce: the positions alone
are two puts a transaction. That candidate ran in a levelled column family; FIFO would spare it the
compactions, at the price of reading every file for each key.

## What makes undo cheap

- **An insert needs no record.** A row newer than the version, with no record covering that version,
  did not exist. Payments and request IDs, most of the bytes, cost history nothing.
- **The leader sends the old value.** Undo needs it, and reading it on a follower costs 5 µs cached and
  a disk read otherwise. As a patch against the new value it adds 24 of 557 bytes a transaction.
- **Blocks, not keys.** RocksDB sees one put for each 16 KiB of records, in the same atomic write as the
  state. So crashes, checksums and checkpoints needed no code of their own.
- **No heap merge when reading.** Each record says from when until when its value held, so exactly one
  covers a version. A reader filters the runs one after another.

History takes about 70 bytes for a plain transfer before compression: 3.8 GB for ten minutes at
90,000 a second. With 2% of writes replacing 1.3 KB values it is 106 bytes.

## What went wrong

- Paged scans of the past ran at 340,000-650,000 keys/s. Each page opened a new view, read twice the rows
  it returned, and sought in every run again. Keeping the last chunk between pages (cc42ca2) gave
  1.0-1.1 million at 90,000 transactions a second.
- The model test found deletes of absent keys showing up in a key's history.
- Dropping a run's files is durable at once, but the record of the oldest version only at the next flush.
  A crash in between would have served wrong rows, so files follow the *flushed* record.

## Scans of old versions

At first a scan read all later undo records of its table, so it slowed with the version's age: 505,000
keys/s at 16 million transactions back (35f18df). Nearly all of those records replace a value that is
itself newer than the version. So each run now has four tiers, by how long the replaced value had stood,
and a reader passes over those that are too young (50da8e0). [Long scans](long-scans.md) has the figures.

It has a price. A get goes back from write to write through the runs, and forward from the version by
turns, and may now read a block in each tier. At 15 million transactions back it takes 590 to 760 µs,
where it took 185.

## Details moved from the manual

These held while 0.5.0 was begun, when the manual was shortened to what a user acts on.

From [storage.md](../docs/internals/storage.md), "History":

Each node drops history that is older than `budget.history_retention`, unless it is pinned. Beyond
`budget.history_disk`, counted before compression, the oldest goes, pinned or not, and all goes if one
batch replaces more than that. A version that is gone, also in the middle of a scan, gives `TOO_OLD`,
which names the oldest available.

A *pin* keeps one version, and the log after it, on the node that granted it. Within 2 s the nodes in touch keep them too, so they outlast
a repair or a copy of that node's state. Its lease is 1 minute by default and 10 at most, and can be renewed without end. It also ends when the
disk budget overtakes it, or a copy of the state meets a disk with under 2 GiB free and no peer has the version. If its node fails, pin the same version on any node, and go on from the last key.
If only a damaged state has the version, that is kept beside the new one, and gives the rows that it still can. A pin that is 2 s old outlasts a restart, which renews it for 10 minutes. The other nodes keep its version for that long even if its node returns with an empty disk.
After a release the nodes keep the version for 10 s more, so that a pin can move.

A *digest* is the SHA-256 hash of every key, value and version at one version, less what is past the
[horizon](../docs/internals/storage.md#periods). A *backup* holds the same rows and ends with that hash. It has no history.
Each node of 0.1.0 swept its request IDs at its own pace. So a digest leaves those out. A backup and its hash always have them.
