# Each archived object is stored twice

**Decided:** every object that a restore or a retired row needs has a twin with the same bytes, in a folder beside its own.
**Still holds:** yes.
**Superseded by:** nothing.

## The problem

[One flipped bit in an old chunk cost payments](bugs/one-rotten-object-costs-payments.md). Since [the record was archived once](record-files.md#archived-once), its log was its only copy. For retired rows that had always been so.

## Options

Only the chosen one was built.

| Option | Verdict |
| --- | --- |
| Store the record's files with each copy again | It covers neither retired rows, nor the log since the last copy, nor the only copy behind a retention |
| Parity inside each object | It is cheap, but does nothing for an object that is unreadable or gone |
| A parity object for each group of chunks | It takes a fraction of the space. But chunks overlap, any node writes them, the newest group is unprotected until it is full, and the retention cuts through groups |
| Twins under `spare/`, which 0.3.0 would read | That takes a folder for each object, and 0.3.0 reads every spare's object whole at each pruning |
| **Twins in `KIND_twin/`** | Chosen. One rule below all readers and writers, and a new kind of object gets it by default |

## Traps

- **A lost name.** Readers find chunks by listing, so a listing is the union of both folders. The identity is the exception, because the manual has operators delete its records by hand.
- **A reader that mends races the retention,** and could bring a deleted object back. So it checks afterwards that its source is still there, and a deletion removes the twin once more at its end.
- **A full archive must not fail a statement.** Queries and feeds read only as many copies as they need, and write nothing. Nor does a rehearsal or a restore.
- **A twin that is absent is no alarm,** since its writer may be between the two, or may be an earlier release.

## Cost

The archive's size, its uploads, the reading back and the listings all double. A deletion takes three requests. The effect on speed was not measured.
An archive of an earlier release is unprotected until the writer has been through it, which takes 17 hours for a terabyte.

## Details moved from the manual

These held at 0.5.0, when the manual was shortened to what a user acts on.

From [archive.md](../docs/archive.md), "How it is written":

- A node reads both copies before anything counts as archived or retires, and replaces a bad one from the other. So do `archive sync`, `archive check` and the writer's rereading. Once a day the writer also copies each object that has only one name, such as those of earlier releases, at 16 MB/s.
