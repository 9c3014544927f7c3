# Building an index in parts

**Decided:** each pass over a table or an index is cut by key into about 36 parts, and twelve pages are under way at once. An idle leader plans nothing.
**Still holds:** yes. A build is 2.6 times as fast and a check 2.9 times, where the aim was three.

## The problem

A build was one chain of transactions of 500 rows. In a profile, each page took 1.5 ms on an executor, 0.7 on `core` and 0.4 in planning, one after another.
Every upgrade also checks each index that it does not change, which walks both the rows and the entries.

## Options

| Option | Verdict |
| --- | --- |
| Larger pages | Not built. A writer that meets a page waits for it, and the page still has one thread |
| Check by comparing hashes of two sets, at one pinned version | Not built. It needs no look-ups, but helps no build, and an election would start it again |
| Parts that claim keys from one moving frontier | A leader of 0.2.0 would take the frontier for finished work, and leave holes in the index |
| **Parts with notes of their own, while the old note stays put** | Chosen. A leader of 0.2.0 merely does the pass again |

## Figures

One node had ten cores of a shared AMD EPYC virtual machine, and a table of 3 million small rows. The times run from a fresh start, so they include the compiler's warm-up. Each row is one run.

| Seconds | A new index | An upgrade that changes no index |
| --- | --- | --- |
| Before (`9ae920b5`) | 15.9 | 31.5 |
| Six pages at once | 6.3 | 12.1 |
| **Twelve** | 6.1 | 10.9 |

The node's processor time did not change for the build, and grew by 8% for the check. What twelve pages do to the waits of members' writes was not measured. They queue as one identity, like a bank's batches.

## The idle leader

Ten times a second, the leader looked for a step by scanning three small tables. A table's first scan of each part of the window looks at every write in it, whatever its table.
On three nodes at 12,000 a second, with the example jar, that thread took 1.7 µs a transaction. Every cause of a step now writes a setting, so the leader plans again only when a setting, the term or a voter's jars have changed.

## Details moved from the manual

These held at 0.5.0, when the manual was shortened to what a user acts on.

From [transactions.md](../docs/transactions.md), "The embedded store":

- Opening checks and builds the indexes if the tables, their extractors or a jar on the class path have changed. It always does if the code is not in jars, if a jar may have been replaced since the program started, or if an extractor captures a value that is not `Serializable`.
