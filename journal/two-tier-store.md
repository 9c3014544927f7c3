# A memory window over an engine that holds only committed state

**Decided:** uncommitted state stays in memory, so a rollback never touches the engine.
**Still holds:** yes.
**Superseded by:** nothing.

**Problem.** A write must be readable at once, and undone exactly if its leader is deposed: 60,000
versions in well under a second, under readers, on a store of 400 GB.

## Options

Only the last was built. The others were rejected on the requirements, without a measurement of
their own.

| Option | Why not |
| --- | --- |
| All state in an immutable map in memory, rolled back by swapping its root | 400 GB does not fit |
| Write everything to RocksDB at once, with undo records | A rollback is then 360,000 writes (six to a transfer) while the cluster waits, and a crash in the middle needs its own recovery |
| Write everything to RocksDB under versioned keys, and hide dead terms when reading | Every read pays for ever, and the Java binding has no compaction filter to remove the dead versions |
| **Uncommitted state in memory, committed state in RocksDB** | Chosen |

What the choice buys:

- A rollback never touches the disk, so its time cannot depend on the size of the store.
  [window.md](window.md) has the figures.
- Invalid data never reaches the engine, a checkpoint or a backup, so none of them needs code for it.
- The engine gets 150 ms of writes at a time, coalesced by key, and needs no log of its own.
- Indexes and request IDs are ordinary keys in the same write set. They have no rollback code.

What it costs: about 1 KB of heap for each transfer that is not yet in the engine, and so a bound,
past which writes are refused.

## The seam

Each of these was a way to get a wrong answer where the two tiers meet.

| Danger | Rule |
| --- | --- |
| A drain moves a write out of the window between a reader's looks at the two tiers | A snapshot takes the engine's view first, then the window's, and tries again unless `floor <= engine's position <= watermark` |
| A write commits and leaves the window while a transaction that read the old value is still running | The window knows its floor. A run from below it runs again, and the floor is held while it does |
| Sequence numbers are reused after a rollback | A snapshot or a run holds a `Lineage`, which records every later cut. Clients' read sets compare (term, sequence number) |
| A checkpoint replaces the engine under an old window | Draining stops first, and snapshots are refused until the window is reset |

Client transactions carry no snapshot version. Their reads are repeated on an executor and compared
by version, so a read set of any age, or from an undone snapshot, takes the same path.

## How it is checked

`StoreModelTest` compares every open snapshot with a list of whole maps, across random applies,
commits, drains and rollbacks, with generations as small as one write. `SerializabilityTest` takes
the steps of executors, sequencer, drain and elections in a random order, and replays the surviving
transactions one at a time on plain maps.

## A fault found by reading

A transaction kept every value that it had read until it was sequenced. A request of a few hundred
bytes could name 64 values of 1 MiB, so a hundred such requests would have filled the leader's heap.
A run that read more than 16 KiB now lets go of its large values, and is validated by version.
